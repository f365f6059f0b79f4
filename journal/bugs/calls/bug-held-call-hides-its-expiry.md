# A held call did not show that its deadline had passed

`held_call_hides_its_expiry`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A deposit was paid just after a backup, which was restored after its deadline. The release said that the call would leave, and its sequel got `ErrTimeout`.

**The cause.** Such a call no longer leaves, but the list showed no deadline under a hold.

**The fix.** A held call shows a deadline that passed before the hold. The command marks it as expired and counts it apart at the release, and the page says to answer it from the books.

**Test.** `TestHeldCallShowsADeadlineThatHasPassed`.

**Cost.** None.
