# A recovery passed over the best disk in silence, if two nodes had one name

`recovery_ignores_a_namesakes_disk`. It broke P40.

**Who found it.** One of our testers.

**How it showed.** n3 had been replaced on a new machine, which later set aside the only disk with 40 payments. The old machine was running too. The plan restarted every shard from a replica that was behind, and named no loss.

**The cause.** A name has one seat, and a plan gave it to whichever node had the lower id. The other got no row in the table, and the plan left out whatever had no row.

**The fix.** There is no plan while a node that would get no row has more of some shard than would be kept. The refusal gives both addresses, and says to stop one. That holds too if the other already has the seat.

**Test.** `TestBugRecoveryIgnoresANamesakesDisk`.

**Cost.** One more step for the operator in that case. A plan can still use only one of the two disks.
