# A timer that had been moved sent its mail twice after a recovery

`moved_timer_mails_twice_after_recovery`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A message had set a timer anew, and it had fired. A recovery lost both turns, and the timer fired as first set: 20 charges for 10 invoices, and none parked.

**The cause.** A repeat was looked for only under its own root. Work that two clients' messages share has the root of whichever came last.

**The fix.** Until `mail release`, a piece is also parked if it equals a listed one of any root, or comes of a timer and has the sender, receiver and name of one.

**Test.** `TestMailThatComesAgainUnderAnotherRootIsParkedUntilARelease`. Four stories had required such mail to pass with no operator, and now have the release.

**Cost.** New mail that looks like listed mail waits for the operator until the release. Each traced piece has a second row, and a timer's mail a flag. It needs cluster version 12. Earlier lists [get their rows at the upgrade](bug-mail-listed-before-the-upgrade-repeats.md).

**What is left.** Mail with another root and another body that no timer sent still passes as news, as when two lost messages are sent again in the other order and the mail of the second holds the time. To park all mail with a listed route and name would cover that, and would hold up every new fee of a shipment that has lost one.
