# The fix for true disks attacked, and four changes of fault tests checked

By someone who wrote none of them.

## The fix

[The fix](../bugs/replication/bug-true-disk-waits-for-retired-disk.md) and the report of a promoted replica's wait were attacked with whole nodes under virtual time.

| Aim | Result |
| --- | --- |
| An old copy passes, because its page was not taken over | Not found, in random orders of disks on one machine. That did find [an older bug](../bugs/replication/bug-abandoned-disk-agrees-with-page.md), now fixed. |
| A new disk is never admitted | [Broken, and fixed](../bugs/replication/bug-namesake-blocks-admission.md). It is also refused while a cut parts a shard's two other replicas, which is right: that shard needs the former disk. |
| A false alarm in a sound cluster | None. With 150 shards on 5 nodes, the status was read every 100 ms while each of four came back from a stop, a kill, a power loss or a wipe, and while three more joined. |
| Too high a count in an outage | Yes, as documented: 63 for 56, of 200 shards. `recover` does not read that count. The deletion of set-aside stores only waits longer for it. |
| Gossip | 100 nodes lost power and came back within 10 s. In 30 s they sent 40.5 MB at version 4 and 39.0 MB at version 3, one run each. Both were whole within 3 s of the last start. More nodes were not tried. |
| A missing replica | It counts as no vote, and as one again when it comes: `TestMissingReplicaIsLeaderless`. |
| Versions 3 and 4 together | An upgrade by reboots raised no alarm. While a cluster is held at 3, two old copies after reboots still leave shards waiting for `vouch`, as before the fix. Version 3 was played by this program, held back. |

## The changes of fault tests

| Change | Was the old one wrong? | As strict? |
| --- | --- | --- |
| 7a5cd01, an earlier identity's page | Yes. It demanded that a disk which never joined destroy the page, and that was the bug. | Yes. It wants the same verdict, and the case that it left has a test of its own. |
| 393a600, the wait for an operator | Yes, too loose: it excused every actor. | Stricter. It only takes excuses away, and the fault's list of nodes, which it drops, served only to excuse watchers. In seed 201170, 15 shards of 24 are no longer excused. |
| 3a90866, rare callers | It had a gap. | Stricter. In each of 12 seeds the history and the verdicts are the same with the new round as without. Its last try comes after 25 s, so it shows that callers are served, and not that they are within 15 s. |
| 950cca9, the simulator's Pebble | Not wrong, but close to its memory cap. | Yes. Built with and without the edits, the same seeds give the same trace and history, byte for byte. No limit changed. |

None needed mending.

## `TestRollingUpgrade`

On a very busy machine it twice waited in vain "for an old host to refuse newer state". In the log that we have, the upgraded node was killed 7 s after its start, and had hosted nothing.
The test took a whole cluster for one in which that node has its shards back. But a shard is not handed to a node that is starved or late, on purpose:
see `TestStarvedLeaderThatDiesIsReplacedAndNotHandedTheShardWhileStarved`. So the test was wrong.

It now waits, with its usual patience, until the new program has written a tally, and then goes on as before. A node that never gets a shard back still fails it.
With the node stopped for 170 ms of every 230 during its first 30 s, the old test failed in the same words and the new one passed.
A machine that starves the node for two whole minutes would still fail it.

## These fixes attacked in turn

By someone who wrote neither them nor the two changes below.

- The calls before an admission were [broken, and fixed](../bugs/replication/bug-namesake-blocks-admission.md): two short silences of a node counted as one long one. No admission was seen to hang. By reading, one would beside a partial cut, if the newcomer's requests were always over 6 s apart.
- The page's new id was only read. A kill between the change of the page and that of the disk leaves a disk unproven, and convicts none. Sound disks met [kills and power cuts](../bugs/recovery/bug-rival-life-passes-by-chance.md).

| Change | Was the old one wrong? | As strict? |
| --- | --- | --- |
| 03b259d, `TestRollingUpgrade` | Yes. It killed a node for the state that it had written, without knowing that it had written any. | Yes. It adds a wait that can fail, and only reads; only the new program counts a ring. No assertion or limit changed. The node now has two minutes to get a shard, where chance gave it seconds, but that was never a limit that the test stated. It passed the one run that we made. |
| 37ec737, `TestRecoverSomeShards` | Yes. It demanded that an admission retire a disk on the vote of a dead one. | Yes. The count is still exact. With the earlier rule for admissions it fails 5 times of 5, on that count, and with the present one it passes 20 of 20. |

## Four later changes

Each was checked by someone who had not written it, and accepted.

| Change | What was wrong with the old test |
| --- | --- |
| 582294b, `TestBugMoveFillsADisk` | It looked for a word that every answer has. |
| 9901275, the model of the page | It took a disk for old only if its number was lower, which was the bug. |
| 0d86800, `TestDamagedTablesCostOnlyWhatThePlanNames` | It damaged a fixed fraction of a table, where the rows of turns no longer lay. |
| 4c12670, the sabotage of a topic's backlogs | Its test could pass by luck with the safeguard broken. |
