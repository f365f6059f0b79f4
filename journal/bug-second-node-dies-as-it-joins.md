# A cluster of one stops if its second node dies as it joins

`second_node_dies_as_it_joins`. **Open.** It is what [`power_cut_while_a_node_joins`](bug-power-cut-while-a-node-joins.md) left, and breaks P8, P32 and P46. Nothing is lost.

**How it shows.** The second node is admitted, and dies before it has saved its identity. A kill is enough, and the first node need not be touched. The newcomer comes back as another disk.
The roster has two seats and one of their disks, which is no majority, so nobody can admit the newcomer. It wrongly points to `--advertise`.
`TestBugSecondNodeDiesAsItJoins` shows that, and also that `keelhaul recover` against the first node ends it, with no shard in its plan and no turn lost.

**Attempts.** Five were built, and none was kept. Each ran 5 times on whole nodes in memory, and the last 10 times, against the bug's test and these stories:

- *Cut:* the newcomer lives, but is cut off for 3 s just as it gets its seat.
- *Power:* both nodes lose power at that moment.
- *Copy:* the third node of three goes back to a copy of its folder from before it joined, while one of the others is dead and one has missed a payment.
- *Clone:* two newcomers start from copies of one folder that has never joined. Only 2, 4 and 5 met this.

Without a change, Power fails like the bug's test, and the other three pass.

| Built | The bug's test | How it failed |
| --- | --- | --- |
| 1. The first node retires a second seat that is not confirmed within 2 s, while its old lease still runs. | passed | Cut left a sound newcomer removed until its folder is emptied, 5 times of 5. Power still stopped the cluster. |
| 2. A new disk saves its identity at once, in a file's name, and is trusted when it starts again. | passed | In Copy the old folder was ready under a member's identity, with none of its votes, 5 times of 5. No wrong answer was read, but that is what promise 6 rests on. Clone left a node unready 2 times of 5. |
| 3. The same, but it is not trusted when it starts again. | failed | The witnesses' check needs a table, and condemns a disk that has an identity and none. |
| 4. As 2, but a saved identity that already has a seat is used only if that is the unconfirmed second of two. Otherwise the disk is set aside. | passed | Clone left a node unready 2 times of 5. |
| 5. As 4, with the node's name in the file's. | passed | All four stories passed 10 times of 10, and so did the tests of `internal/directory` and `internal/witness`. In `internal/disk`, `TestIdentityIsKeptOnlyOnceEnrolled` and `TestPageKnowsTheLastMemberThatSynced` failed, and the run was cut short. |

**So a fix probably exists,** and the fifth is the one to take up. It is about 20 lines, in `Disk.load` and `tryJoining`. It was not kept because it changes the folder's format, and ends the rule that a disk which never enrolled starts as a stranger.
The second of those failures was not explained: the page that shows a disk to be an old copy gave other verdicts than its test expects. Nor has the simulator run it.
That risks a wrong answer, to spare one command in a window of one round trip and one sync, once in a cluster's life.

The first node could also replace the seat alone, since no quorum of two can do without it. That needs an exception to the lease, the rule behind promise 5, and was not built.

**Meanwhile.** Found the cluster on three nodes. If it has happened, run `keelhaul recover` against the first.
