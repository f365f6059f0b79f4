# The upgrade applied parked mail twice

`upgrade_applies_parked_mail_twice`.

**Who found it.** An independent tester, on real processes.

**How it showed.** In a cluster that an earlier release had recovered, 20 pieces were parked for a failing handler. After the upgrade and the release, each was applied twice.

**The cause.** The upgrade's scan gives such a shard a new series. A parked piece is still in its sender's outbox, and came again under a new number, unseen behind its parked copy. It has no root by which to be known.

**The fix.** The scan empties the pieces in the outbox that have surely arrived (`Session.dropArrived`): those that were numbered after the last recovery and that the receiver has had, and one that equals the parked piece of its number. The receiver now looks up the number of a piece that an earlier release has parked, which it used to guess.

**Test.** `TestInheritedMailThatHasArrivedIsNotDeliveredAgain`.

**Cost.** None. Applied mail that is still in the outbox and was numbered before its shard's last recovery is parked as before, for the operator to skip.
