# Two recoveries at once restarted the directory on two nodes

`two_confirms_at_once_fork_the_directory`. It broke P9, P15 and P40.

**Who found it.** One of our testers, on real processes. Another had suspected that two recoveries with one roster would look alike.

**How it showed.** Three nodes of five were lost, and `keelhaul recover` was confirmed on both survivors at the same moment, as a script that runs on every machine would.
Both said that it was done. Each led a directory of its own, and had its own replica of each shard that restarted empty. Up to 803 turns that were acknowledged afterwards were lost, and some shards stayed down.

**The cause.** A plan restarts the directory on the node that makes it. The two tables had the same version, and [rivals are known by their rosters](../recovery/bug-recovered-on-both-sides.md), which were equal.

**The fix.** A node that is carrying out a plan refuses the surveys of others. It begins to do so before its own survey, and ends once it has its new table.
So one of two is refused, or sees the other's table, which its code does not fit. The survey of the node with the lower identity waits, so that one goes ahead.

**Test.** `TestBugTwoRecoveriesAtOnce`.

**Cost.** None, and no format changes. A node of an earlier release does not refuse.

## Other ways to one roster

The two sides of a cut cannot have one: a plan leaves its survivors a majority of the new roster, and two majorities have a node in common.

That leaves a node which saves its plan, and dies or is cut off before anybody hears of it. The operator then recovers from another, whose plan may leave the first its seat. We played that on nine nodes that had lost their directory.

| The second plan | When the first node returns |
| --- | --- |
| retires the same members | It takes the others' table, and drops its own directory, 6 times of 6. |
| retires one more | It refuses that table for good, and says that the cluster has two histories, 4 times of 4. The others go on. Stop it, remove it, and add it with an empty folder. |

No shard restarted empty in those stories. By reading, the first node would host such a shard from getting its lease until it has the table, which the same beats announce.
