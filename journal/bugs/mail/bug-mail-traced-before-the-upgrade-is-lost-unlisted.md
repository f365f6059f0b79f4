# Mail that was traced before the upgrade was lost without a listing

`mail_traced_before_the_upgrade_is_lost_unlisted`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A sender was recovered under cluster version 11, and three of its messages were listed as traced. After the upgrade a recovery took them from their receiver. They were sent again and dropped as repeats, and the list named no loss.

**The cause.** Only a scan at version 12 [noted the numbers of traced mail](bug-traced-mail-is-dropped-after-its-loss.md), and a receiver counts its losses from those notes.

**The fix.** The pass that upgrades the old traced rows notes their numbers too (`internal/journal/pieces_inherited.go`). A sender makes that pass before it tells a receiver's scan what it has sent.

**Test.** `TestBugMailTracedBeforeTheUpgradeIsLostUnlisted`.

**Cost.** A small row for good for each such message. A recovered sender answers that question only once it has copied the other shards' roots.

Version 11 did not record which traced messages had been skipped, so one of those is counted if its receiver loses the skip. Nor did it record the messages that it struck off. Their repeats are counted in their place, which can make the count too low if the receiver goes back to a time between the originals and the repeats.
