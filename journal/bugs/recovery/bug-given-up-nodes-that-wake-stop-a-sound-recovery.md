# Nodes that were given up stopped a sound recovery when they woke

`given_up_nodes_that_wake_stop_a_sound_recovery`. It was in no release.

**Who found it.** One of our testers.

**How it showed.** A recovery's survivor had missed an admission, and the three other nodes had only hung. When they woke, the survivor stopped with "two histories". While it restarted, they answered from the old history, and acknowledged payments that were lost.

**The cause.** An attempt at [the abandoned recovery](bug-abandoned-recovery-takes-the-cluster-back.md) took them for a rival. It could not tell an admission before the recovery from one after it.

**The fix.** The attempt is undone. The tester's script holds on real processes: the survivor serves on, and the others refuse.

**Test.** `TestBugGivenUpNodesServeAfterMeetingTheRecovery`, of [a bug with the same cause](bug-given-up-nodes-serve-after-meeting-the-recovery.md). Its nodes are restarted, and not paused.

**Cost.** The abandoned recovery is open again.
