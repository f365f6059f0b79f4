# Backlog of erasures outgrows memory

`backlog_of_erasures_outgrows_memory`. Open; no fix has been tried. [Its script](../test/bugs/real/backlog_of_erasures_outgrows_memory/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: crash

Needs: plain use: erasures in bulk, and then a restart. By the code a failover does the same to the next host

Promise: "what does not fit waits, or gets 429. That keeps its resident memory within the flag" (docs/nodes.md), and "Durable work is pulled" (docs/overload.md)

Trigger: a client erases 800,000 actors with keys of 250 bytes, as fast as the node takes them. That is several times as fast as their rows are rewritten, and nothing slows it. The node is stopped by SIGTERM, and started.

Seen: with no client, the node of 256 MiB peaks at over 400 MiB after each of two starts, and at 480 with 939,000 erasures. So in a container of that size it would be killed at every start. 2 of 2 runs. The control sends payments, and starts with 56 MiB: 0 of 1.

Cause: by reading. internal/journal/redact.go `finishErasures` has `erasures` load every unfinished erasure of the shard into a map, and sorts a copy of its keys. No budget counts that, and all shards do it at once.

`feedRead.readDisk` loads the same map for each page of the feed.

Fix to try: walk the rows of `kindErasure` a few at a time, and have the feed look up only its page's actors. Refuse erasures with 429 while their backlog is long.
