# During a backup, the logs for an absent node did not give way

`backup_pins_the_logs_of_an_absent_node`.

**Who found it.** An independent tester, on real processes.

**How it showed.** With one node of three down, new actors got 429 for over 40 s, until a backup ended. The data took a third of the disks.

**The cause.** The logs were dropped in time, but the backup's snapshot of Pebble kept their entries.

**The fix.** [The backup gives way](../../decisions/710-what-a-snapshot-may-hold.md), and the entries go. In the tester's script all 2,300 actors were stored, and no send was refused.

**Test.** `TestABackupGivesWayToTurns`.

**Cost.** That backup fails, and must be taken again. To keep the logs out of its snapshot would save it, and was not tried.
