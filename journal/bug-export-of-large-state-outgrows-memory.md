# Export of large state outgrows memory

`export_of_large_state_outgrows_memory`. Open; no fix has been tried. [Its script](../test/bugs/real/export_of_large_state_outgrows_memory/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: crash

Needs: plain use, at the edge of the limits: states whose JSON is near 48 MiB, on nodes of 256 MiB

Promise: "That keeps its resident memory within the flag" (docs/nodes.md), and "Whatever Keelhaul saves, it can also replicate, copy to a new replica, show, back up and restore." (docs/limits.md)

Trigger: eight plain states of 7.9 MB, whose JSON is 45 MiB. One reader gets them from the feed, a page at a time, and then `keelhaul export` does. Unlike `slow_views_outgrow_memory`, it needs no marshaler and no second reader.

Seen: the node that is asked peaks at 301 and 342 MiB. By hand, the export alone reached 283 MiB, and JSON of 17 MiB held. 2 of 2 runs. The control reads the same states one by one, at 244 MiB: 0 of 1.

Cause: by reading. internal/host/feed.go `makePage` claims workspace only after the page is made. By then it has the state, its JSON, and the copies that `AppendJSON` and `add` make as the page grows.

Meanwhile the gateway gathers one such record from each shard that it asks.

Fix to try: reserve workspace before a large state is shown, as a read does, and pass a large record on without copying it.
