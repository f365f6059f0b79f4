# After a forced recovery, mail in a scope that was new to its receiver was applied twice

`new_scope_hides_repeated_sibling`. It came with [scopes](bug-recovery-repeats-mail-of-named-timer.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** A lost turn had mailed a ledger "net" and "tax". Taken again, it mailed "discount" too. The first two pieces were parked, and "tax" was booked a second time.
It took a rise to cluster version 7 in between, or a second ledger, either of which gives the mail another scope.

**The cause.** Siblings were not doubted for their shape while their scope's count had never gone back. But that count began with the turn that was taken again, and knew nothing of the lost one's mail.

**The fix.** The stub that siblings have in common records their scope. The count is trusted only if they all came in the scope that it counts.

**Test.** `TestBugNewScopeHidesRepeatedSibling`.

**Cost.** Nine bytes in that stub, and one more look-up for some mail from a sender that was recovered or restored.
