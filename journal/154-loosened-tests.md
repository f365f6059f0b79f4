# Tests that had been loosened

[Journal 146](146-a-review-of-the-changed-tests.md) lists tests that were changed after they failed. This is what became of those that stayed looser, and of some that had gone stale.
Only the first is strict again.

## Strict again

**A node that has cooled gets its shards back within 120 s.** The test had come to allow 150, because a probation of two minutes began only once the median of the rates had fallen.
The first probation is now 90 s, and the two tests in `internal/node/hosting_test.go` allow 120. The waits after a relapse are as they were.
The cost: a node that only looks well because it hosts nothing is tried 30 s sooner, once. The transcripts show the same moves, 30 s earlier.

## Tried, and still loose

**A stranded shard may change its host four times in the split drills, where it was three.** We cut three of seven nodes off for 20 s, in memory and with no load, and healed them.
In 2 runs of 160 some shard changed four times, so overload is not the cause. Three would need a change to how hosts are chosen around a cut, which we did not attempt.
Those drills also only note late answers. [`late_answers`](../test/bugs/real/late_answers.sh) is an open bug.

**No simulated seed draws turns of 8 MiB.** A run that repeats has no collector, and is stopped at 3 GiB. Even without such turns, seeds 94 and 4081 had outgrown that, though they kept every promise when given more.
We left the limit, and made less garbage: see `test/sim/thrift.go`. Seed 4081 fell from about 3.5 GiB to 2.9, which was still close. What remained was mostly Pebble's, such as the blocks that the replicas' checksums read.
So the simulator is now built with a copy of Pebble that uses its buffers again: see `test/sim/sweep/pebble.go`. Both seeds fell to 2.0 GiB, and their histories are the same to the byte.
Sharing equal tables between nodes saved nothing. Huge turns are simulated only by `TestHugeTurnsUnderFaults`.

## Not changed

| Test | How it is loose | What strictness needs |
| --- | --- | --- |
| The drills under load | They do not bound how few shards a node hosts. | A slow node sheds all of its shards by design. The bound would need the reason for each, which the status does not give. |
| `TestStampsReachNodesWithoutASeat` | 20 s to hear every peer, where it was 5. It allows 1 s for the first, which is the one that matters. | A node without a seat must ask its peers in turn, and not at random. That would change the course of simulated seeds. |
| `TestCommitsThatOverlapShareSyncsAndPackets` | 300 syncs on three replicas, where it was 260 on seven. | The old figure was for another mechanism, which could hold a commit for 8 ms and not 4. |
| The client's transcript `heal`, and the balancer's for a flood of reads | A wait of 304 ms for 105, and a flooded node keeps its other shards. | Not looked into. |
| The load after a 425, the fatal retry's 5 s, the size test's 2 GiB, the audit's `contract` | Each was changed after a failure, and reviewed as fair. | Not looked into again. |
| `keelhaul drill flood` on reads; `split-starved`, `pause` and the audit's `flood` on two cores | The first fails, and the others miss an aim in some runs. | Not run again. |
| Two tests in `test/monitoring` | They fail on a disk that is over 90% full, where `doctor` rightly warns. | A file system of their own. |
| `make race` | It leaves out four tests of sheer volume, which `make test` runs. | Not tried. |
| The simulator | It does not notice every broken safeguard, such as the sync before a vote. `make sabotage` names those, and each has a test of its own. | Faults aimed at each, such as a restart between two ballots of one term. |
