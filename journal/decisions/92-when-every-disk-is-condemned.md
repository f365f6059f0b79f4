# When every disk is condemned

## The problem

A node that found its disk corrupt set it aside, and started as if it had never been in a cluster. That is right when one disk is
bad. But replicas run the same code on the same bytes, so a mistake in a check is made by all of them at once
([91](91-a-log-that-users-cannot-forge.md)). Three nodes then sat beside their healthy data and advised `keelhaul init`. No command
could use what they had set aside, and two more condemnations would have deleted it.

Our tests missed it because they modelled disks as failing independently. None condemned a majority, and the test of the set-aside
folder asserted the deletion.

## What a node does now

- **It remembers its cluster,** in the name of a file beside the store. It gossips that id, so the rule that keeps clusters apart
  keeps it out of any other, and the rule that refuses a second `init` refuses one on it or on any node that sees it.
- **It keeps what it set aside** until it has seen every shard with all its replicas, and no forced recovery since the store's own
  copy of the table. Raft then guarantees that the cluster has all that the store had committed. After a recovery it does not: the
  store may have been absent, or may hold rows that a person could dig out. That one, and one that cannot be read, wait for an operator.
- **Opening deletes nothing until the store has passed its checks.** Pebble removes every table that its manifest does not name. With
  the manifest's marker missing that is all of them, so what we then set aside was already ruined.

## Getting the data back

A store that has lost nothing can simply go back: `keelhaul disk take-back`. It is then a disk at a restart, and its peers check that
it is no old copy. One that was condemned *as* an old copy is refused, because the peer that had the proof may be gone by then.

For a damaged store we weighed three designs, on paper. They differ in safety, not in speed, so we built only the last.

1. **Cut the log, and let the operator vouch for the disk.** Three logs cut at three places are three replicas that have forgotten
   different acknowledgements. Two of them can elect a leader that lacks an entry which the third has applied.
2. **Repair it offline, and mark it as unable to vote.** It keeps an identity that healthy shards still count as a voter, so each of
   those would need a way to replace a replica on the same node. The operator must also choose a disk without seeing the others.
3. **Offer it to `keelhaul recover`.** That already compares replicas across nodes, starts a new epoch in which no old vote counts,
   says what may be lost, and asks. The old store is only ever read, so a failed attempt costs nothing.

In 3, a node opens its old store read-only, with the log cut at the damage and any later log hidden. It reports each replica with the
slices that cannot be read. All of an actor's rows lie in one slice, so leaving those out whole keeps every other actor intact. If no
node has a table any more, the newest one on an old store is used, and the plan seats the nodes' new identities. A shard's row says
explicitly that it restarts from a set-aside store, so it waits if that is missing, and never starts empty.

## Figures

`go test ./test/serve -v -run 'TakenBack|Salvaged|RecoveryFrom|PlanNames'` runs these on real processes.

| Three disks | Result |
| --- | --- |
| Condemned by mistake under load, and taken back | Every acknowledged payment is there |
| The same, but recovered | Likewise |
| Logs damaged at 30%, 50% and 70% | 1,492 of 2,000 fees in one run: all up to the furthest cut. The plan says that the last writes are missing |
| A block of a table damaged on each | 200 of 200 shipments. With one node and no other replica, 190, and the plan names the shard |

We also killed three nodes after a minute of `keelhaul bench --rate 20000`, with 433 MiB each, and damaged the log of one and a
table of each other. On a busy machine the plan took 2.3 s. Sixty sampled actors answered 3 s after the confirmation, and the cluster
was whole after 23 s. The bad block on the first node touched 4 of the 16,384 slices.

## Wrong guesses

- We meant to drop a whole shard for one bad block. Then a block on each of three disks could cost an eighth of a cluster.
- That large run lost the last acknowledged turns of one actor in 300. The likely cause is that a replica with all its
  slices is preferred to a damaged one that is further on, and the plan did not say so. It now gives the number of entries forgone. In
  14 more runs, turns were missing in two, and only from shards for which the plan gave that number.
- A scan of every row looked like a full check of a store. It does not read the tables' filters, which a running node does.

## Not solved

- A shard restarts from one replica. Filling a damaged one's lost slices from another would lose less than either alone.
- Damage to the manifest, or to the blocks that hold the store's own rows, makes a whole store unreadable, although most of its tables are sound.
- Salvage copies, so it needs room for the data twice.
