# A vouch in the history that was given up spoilt the next

`needless_vouch_spoils_a_first_return`, and most of [`second_vouch_is_convicted`](bug-newer-disk-forks-a-vouched-majority.md).

**Who found it.** One of our testers, who also suspected the part about the table.

**How it showed.** Four folders of five were copied, and the nodes were vouched for as they ran. Within 256 s the copies were put back and vouched for. The fifth node returned, had three disks set aside, and no actor could be read.
With a longer wait its table came back instead, with a member that no longer existed.

**The causes.** Both vouches took the same boot from the clock, and drew their places in it at random. Whichever was higher, the marks of the first convicted the second.
And each leap of the table after the first put it 68 minutes ahead of the clock. Nor was a leap recorded: one of less than 34 minutes passed for ordinary changes, so given-up rows stayed, and a set-aside disk could be called deletable.

**The fix.** A vouched boot's place follows the clock, so the later vouch has the higher numbers, and a life below it is no rival. The table records the version of its last leap (`Settings.LeaptTo`), and any earlier version gets it whole.
So later leaps need only follow the clock.

**Test.** `TestBugNeedlessVouchSpoilsAFirstReturn` and `TestBugSecondLeapKeepsGivenUpRows`. The tester also feared for sync numbers beyond 2^63, which vouches reach in 2038. They are unsigned everywhere, and `TestVouchAfter2038` passes.

**Cost.** A field in the table, from cluster version 8.

**What is left** is `second_vouch_is_convicted`, which stays **open**. A reboot after the first vouch puts that history's boots 256 s ahead of the clock, and a further vouch for one disk three days. A wrong clock does the like.
A boot has 24 bits, so no finer clock fits.

**What was tried.** A vouched node remembered the time of its vouch, and leapt again beyond any mark whose stamp was older. The open test then passed, 10 times of 10. It failed 10 times of 10 if the vouched nodes had restarted first,
which would take a new row on the disk to mend. And with the vouch's time ahead of the stamps, as after a clock was put right, a disk that had truly gone back was acquitted too: `TestRevertedNodeIsToldBeforeItCountsAVote` failed.
It was not kept. It trusts a clock to acquit a disk and so could lose turns, where today a wrong one only stops the cluster, with every disk kept.
