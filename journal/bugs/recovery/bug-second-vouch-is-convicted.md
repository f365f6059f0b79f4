# A returning node convicts disks that were vouched for a second time

`second_vouch_is_convicted`.

**Who found it.** A review, which saw that its test had been deleted without a fix.

**How it showed.** Old folders are put back and wrongly vouched for. The machines reboot, and within minutes the same is done on two of three. When the third returns, its marks have both vouched disks set aside. They are kept, with the turns acknowledged since, and the cluster gives 503.

**The cause.** A vouch leaps the disk's boot to one that follows the clock, at a boot in 256 s. Each reboot after the first vouch has put the given-up history a boot ahead of that.

**The fix.** None. The bug is **open**. `recover --old-folders` is the documented way to go back, and founds a history with an id.

**Test.** `TestBugSecondVouchOutrunsTheClock`, which is expected to fail. `TestSecondVouchHoldsOnceTheClockHasPassedTheFirst` is its control.

**Cost.** None.

**A failed attempt.** A vouched disk that heard of a later boot asked the members, as for a skipped number, and if they backed it began a boot beyond that mark and recalled. No disk was convicted any more. But with two reboots the story still failed on 8 seeds of 8, now with stalled shards on the returning node. Probably the given-up history is ahead in Raft's terms too, and the recall lets its log win. That could turn a wait into lost turns, so the change was undone. A fix needs an id for each vouch, under which alone marks, terms and tables are compared.

**A second failed attempt.** Every message repeats the peer's latest stamp of the receiver, which has a time of day. A vouched disk took a mark of a later boot for given up if that boot's stamp was older than the vouch, and began a boot beyond it. The test then passed 8 times of 8, so the given-up terms were no obstacle. But the bug stayed in its neighbours:

| Story | Failed |
| --- | --- |
| The vouched nodes restart before the third returns. An answer to a starting node has no stamp. | 12 of 12 |
| Only one node had rebooted. Probably the third then has its mark by gossip, and no stamp of that boot. | 3 of 12 |

It would also let a wrong clock acquit a real old copy, so it was not kept. A mark must itself say under which vouch it was made, on the disk, in gossip and in answers.
