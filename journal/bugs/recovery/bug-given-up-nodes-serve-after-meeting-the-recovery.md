# Nodes that were given up served again, after they had met the recovery

`given_up_nodes_serve_after_meeting_the_recovery` and `missed_node_counts_the_removed_as_its_side`. They were in no release.

**Who found it.** One of our testers.

**How it showed.** A recovery's survivor had missed an admission. The others returned together, met it, and did not save their removal. After a power cut they booted first, and acknowledged a payment that was lost.
If they returned one at a time, the node that it had missed never joined.

**The cause.** An attempt at [the abandoned recovery](bug-abandoned-recovery-takes-the-cluster-back.md) took them for a rival.

**The fix.** The attempt is undone.

**Tests.** `TestBugGivenUpNodesServeAfterMeetingTheRecovery` and `TestNodeWhoseAdmissionTheSurvivorMissedJoinsIt`.

**Cost.** That bug is open again.
