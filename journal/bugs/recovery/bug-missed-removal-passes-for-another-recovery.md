# A missed removal passed for another recovery

`missed_removal_passes_for_another_recovery`. It broke P38 and P40, and was in no release.

**Who found it.** One of our testers, who attacked [the check for a recovery of shards alone](bug-unforced-recovery-escapes-the-set-aside-check.md).

**How it showed.** The survivors of a recovery had missed a `node remove`. Later a shard's last copy lay on a disk from before that recovery, which its node had set aside. `recover` refused, and said to stop that node. The shard then started empty.

**The cause.** That check takes a retirement which the later table lacks for the mark of another recovery. The table does not say why a node was retired, and there was no way to overrule the check.

**The fix.** The refusal now says that the disk may be sound, and that deleting its `CONDEMNED` lets it count. A survey's answer says whether that was done.

**Test.** `TestBugMissedRemovalPassesForAnotherRecovery`. It has a true rival, which looks the same. The tester's script still gets a refusal at first, and keeps its payment once it does as that says.

**Cost.** The operator must know whether a recovery was abandoned. The answer has one more field, at cluster version 10. A node of an earlier release never sets it, and must be upgraded before its disk can count.
