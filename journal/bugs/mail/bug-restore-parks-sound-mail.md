# After a plain restore, sound mail was parked

`restore_parks_sound_mail`

**Who found it.** One of our testers.

**How it showed.** An order sent an invoice its lines, and each line sent a ledger two entries. The cluster was backed up while that went on, and restored. A quarter of the entries were then never applied:
some were parked, for the false reason that their sender had been recovered, and the rest waited behind them.

**The cause.** The lines are [siblings](../calls/bug-restore-mismatches-calls.md), so all their entries are kin, in a shape for each line. A receiver doubts mail whose kin came in another shape, from before its sender began a new block of numbers.
A restore begins a new block too. That was [excused](../recovery/bug-restore-parks-reused-id.md) only for ids that expire.

**The fix.** The excuse holds for all mail, as its argument does: a backup has no mail without the turn that sent it.

**Test.** `TestBugRestoreParksSoundMail`.

**Cost.** None.
