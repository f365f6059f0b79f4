# A new cluster never serves if all founders restart during `init`

`all_founders_restart_during_init`.

**Who found it.** One of our testers.

**How it showed.** Two of three nodes were killed before they had saved the table, and then the first, which had. All started again, and no send got through in 45 s. There was no data yet to lose.

**The cause.** The table names two identities that never reached a disk, and the restarted first node waits for their word.

**The fix.** It is one case of [`restart_during_init_needs_forced_recovery`](bug-restart-during-init-needs-forced-recovery.md), and has that bug's fix.

**Test.** `TestBugRestartDuringInitNeedsForcedRecovery`, with 3 of 3.

**Cost.** None.
