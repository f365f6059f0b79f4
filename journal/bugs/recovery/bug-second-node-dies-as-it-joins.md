# A cluster of one stopped if its second node died as it joined

`second_node_dies_as_it_joins`. It is what [`power_cut_while_a_node_joins`](../replication/bug-power-cut-while-a-node-joins.md) left, and broke P8, P32 and P46. Nothing was lost.
It is fixed unless the first node restarts too, which is **open** as `both_nodes_die_as_the_second_joins`.

**Who found it.** A test.

**How it showed.** The second node was admitted, and died before it had saved its identity. It came back as another disk, and neither node served until an operator ran `keelhaul recover`.

**The cause.** The roster had two seats and one of their disks, which is no majority, so nobody could admit the newcomer.

**The fix.** The first node now makes that recovery by itself (`internal/directory/second.go`). It does so only if its own process admitted the second, the change was never confirmed, an empty disk has come under that name,
and it is still the only voter of every group. No other disk then has anything that it lacks, and no quorum can do without it. No shard is in the plan.

**Test.** `TestBugSecondNodeDiesAsItJoins`.

**Cost.** The directory counts as recovered, as it did after the operator's command: the log warns of that, and [new shards get numbers of five digits](bug-recovered-table-reuses-a-number.md).

## What is left

After a restart the first node's disk might be a copy from just that moment, of a cluster that has since grown. So it waits for an operator, who runs `keelhaul recover` against it. `TestBugBothNodesDieAsTheSecondJoins` shows that.

To fix that too, the newcomer would have to keep its identity. Five earlier attempts were built, and none was kept. Each ran 5 times on whole nodes in memory, and the last 10 times, against the bug's test and these stories:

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

The fifth is about 20 lines, in `Disk.load` and `tryJoining`. It was not kept because it changes the folder's format, and ends the rule that a disk which never enrolled starts as a stranger.
The second of those failures was not explained: the page that shows a disk to be an old copy gave other verdicts than its test expects. Nor has the simulator run it.
That risks a wrong answer, to spare one command in a window of one round trip and one sync, once in a cluster's life.

**A sixth attempt** left the newcomer alone. The first node also made its recovery after a restart, if the page in its machine's memory showed the disk to be current. The bug's test passed 5 times of 5, and Power still failed.
But a page speaks only for the time since the boot. We put the first node back on a copy from the moment of the admission, booted it beside an empty second disk, and then restarted its process.
It recovered by itself and **read 1 cent of 2**, 5 times of 5. Without the change it waits. No rule at the first node can do better after a power cut, since that copy and the true disk are then the same bytes, beside the same empty newcomer.
