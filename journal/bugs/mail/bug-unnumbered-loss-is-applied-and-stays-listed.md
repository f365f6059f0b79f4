# The repeat of a loss that the upgrade had yet to number was applied, and stayed listed

`unnumbered_loss_is_applied_and_stays_listed`.

**Who found it.** A review of [the fix that numbers losses](bug-loss-listed-before-the-upgrade-is-applied-and-stays-listed.md).

**How it showed.** Cluster version 11 listed a message as lost. Its sender was out of reach from the upgrade until a recovery lost the turn that had sent it. Sent again, it was applied, and the list still asked the operator to make up for it.

**The cause.** A recovered sender took a loss without a number for one that it remembered.

**The fix.** It takes it for one that it may have forgotten, and parks the route's mail until a release. A sender that was recovered [before the upgrade](bug-loss-forgotten-before-the-upgrade-repeats.md) is not covered.

**Test.** `TestBugUnnumberedLossIsAppliedAndStaysListed`.

**Cost.** Such a route's mail is parked even if the sender has lost none of it.
