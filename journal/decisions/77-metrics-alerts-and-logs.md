# Metrics, alerts and logs as a whole

Each part had added its own metrics. Writing the alerts showed what was wrong with the sum.

- **Missing:** whether a node is ready, the nodes by state, the disk's size, the memory budget, queued bytes, late timers,
  and mail that is stuck. Mail that is merely *waiting* is what a busy cluster has at any moment.
- **Wasted:** every route had a latency histogram, `/healthz` too. Three routes keep theirs, with finer buckets. A node has 239 series.
- **Misleading:** `total` was a label value beside the conditions that it included.
- **Born late:** a counter that appears at 1 has no rise for Prometheus to see, so the errors that alert start at 0.

## Whose word to take

Every node reports the cluster as it sees it. With `max`, one node that is cut off pages for every shard. So the rules take `min`.

That was wrong too, in one case. We ran a real Prometheus against 27 nodes with TLS and a token: all 33 of the dashboard's
queries gave data, but seconds after a kill "nodes down" was still 0. That was only an old scrape, but it showed that one
hopeful voice silences the rule, and a wiped node that awaits admission reported zeros for as long as it waited. It waits
exactly when shards have lost their majority. A node without a table now exports nothing about the cluster.

## Logs

A failover logged nothing about shards above the debug level, and one line for each there. Gossip logged every change of
view: eight lines in 0.4 s on one node as 27 started. Now one place compares the view and the hosted shards with what it
last told, and speaks after 500 ms of quiet. A node that takes 20 of 120 shards from a killed peer and gives them back
writes six lines. The price is that a line's time is up to a second after the event, or five while changes keep coming.
