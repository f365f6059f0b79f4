# A change of the table shuts out founders that restarted during init

`late_joiner_shuts_out_restarted_founders`. Fixed.

**Who found it.** An independent tester, on real processes.

**How it showed.** Two of five founders were killed during `init`, and a sixth node joined before they were back. They were refused, and 6 of 20 shards counted as lost. No turn was lost.

**The cause.** `wasFounder` gave a seat back only while the table had its first version. That was what was left of `restart_during_init_needs_forced_recovery`.

**The fix.** After a change of the table, such a node still asks to be admitted as a new disk. If the cluster refuses, and the earlier life still has its seat, the node takes that up.
The witnesses then judge its disk as any other's. It does not do so after a forced recovery or a vouch.

**Tests.** `TestBugLateJoinerShutsOutRestartedFounders`, and the tester's script. `TestFolderFromDuringInitIsAnOldCopyAfterAJoin` starts a founder that has served on a copy from during `init`.

**Cost.** Such a copy used to wait as a stranger if a shard needed its original. It is now treated as any other old copy.
