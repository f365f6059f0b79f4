# A missed split, and a flood of connections

Two faults were suspected from reading the code. We wrote a test for each, and both were real.

## Recovering from a replica that missed a split

**Problem.** A split gives the upper half of a shard's slices a new shard number, and moves no row. A replica that sleeps through it
has both halves under the old number. `keelhaul recover` looked for survivors by number, found none for the upper half, announced that
it would restart empty, and cleared the very rows that the survivor had. On five nodes in virtual time, 33 of 300 acknowledged payments were gone.

**Why the tests missed it.** Splits were tested with a sleeping replica, and recovery with lost disks, but never the two together.
The window is narrow, since shards begin to split only while all their nodes seem to be up. The simulator never recovers by force.

**The wrong guess** was that only `recover` erased the rows. Our first fix had it take the wide replica apart, into one replica for each
half. But the lower half may live on, because repair moved it before the other disks were lost. As soon as the sleeper is back, that half
then sends it a snapshot or dismisses it, and both used to clear the upper half's rows before any operator could ask.

In `TestRecoverFromASurvivorThatMissedSplits`, 16 shards split twice and two of five nodes are lost. Shards that restart empty:

| The lowest quarter | Before | Take the replica apart in `recover` (not kept) | Keep a remnant |
| --- | --- | --- | --- |
| is lost too | 6 | 0 | 0 |
| lives on, with the survivor | 6 | 6 | 0 |
| lives on without it | 6 | 6 | 0 |

**Choice.** Whatever narrows or drops such a replica leaves the split-off rows in place, with one row that describes them: a *remnant*.
It includes the log entries that were not yet applied, since they may have been acknowledged. A remnant votes in no group. `recover` counts
it as a survivor, behind any replica that saw the split. It is deleted when a snapshot or a recovery takes its slices, or when the table shows
its shard at rest on other nodes, which is the rule for any leftover replica.

What the upper half committed after the split is still lost, and the plan says so. So are the rows, if the node loses power just between
ingesting a large snapshot of the lower half and writing the remnant's row.

## Running out of file descriptors

**Problem.** With `ulimit -n 256` and 257 connections offered to each port, a node exited at its next flush, with and without TLS:
`cannot create 000008.sst: too many open files`. The disk was not set aside. But anyone who can reach the ports of two nodes of three could stop the cluster.

Without keys the API had no bound on connections. With keys the bounds were in terms of memory, and came to thousands whatever the limit was.
And the store's guard treats any error in creating a file as it does a failed sync.

**Why the tests missed it.** The flood tests ran on a network in memory, where a connection needs no descriptor. Real runs had high limits.

**Choice.** Two safeguards, since there are two causes.

- **Connections.** The limit is divided in advance (`env.FileLimit`), and every port stops at its share. Lobbies shrink with it, so that they
  still close the oldest stranger for a newcomer. To wait for a descriptor would not do by itself: the accept loops take each one that comes free.
  The test's flooded node is needed for every commit, takes 20 MiB through 2 MiB write buffers, and never logs a lack of descriptors.
- **Everything else.** A handler may leak descriptors, and another program may fill the system's table. A failed open changes nothing on the disk,
  so the store retries it. After 2 s that counts as a stall, and the node hands over its shards. After 30 s it exits, and names the cause.
  Recycling a log is a rename and then an open, so there only the open is repeated.

**The cost.** Clients get fewer connections than the limit would allow while the store and the peers are idle: 36,888 of 65,536.
