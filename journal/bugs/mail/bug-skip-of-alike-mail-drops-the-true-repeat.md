# A skip of new mail that was like listed mail let the true repeat be dropped too

`skip_of_alike_mail_drops_the_true_repeat`.

**Who found it.** A review of [the doubt across roots](bug-moved-timer-mails-twice-after-recovery.md), which had caused it.

**How it showed.** In a test, a new fee equalled a listed one, and was parked and skipped as its repeat. The lost fee came again, and was dropped. Two fees had one charge, and nothing was left parked or listed.

**The cause.** A judgement barred strikes only for the judged piece's own root, so one listed piece answered for two.

**The fix.** Such a skip asks its sender first, as that of a sum of beats does. The sender marks the roots of all listed pieces that it is like, whose mail is then parked and never dropped. If its doubt has ended meanwhile, it refuses the skip.

To mark them once the sender hears of the skip would be too late for a repeat or a release that follows at once.

**Test.** `TestSkipOfMailOfAnotherRootLosesNoTrueRepeat`.

**Cost.** The skip needs a host for the sender's shard, and more mail may wait for the operator afterwards. A row of cluster version 12 now holds a root.
