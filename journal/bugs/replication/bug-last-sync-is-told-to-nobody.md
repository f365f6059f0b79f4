# A leader's last write could be lost unseen

`last_sync_is_told_to_nobody`. A leader sends an entry before its own sync, so under the number of the sync before. When its disk lost
that one write in a power cut, no peer's mark convicted it. It was elected by the replica that had missed the turn, and the turn was lost.

A disk that has no page is now not believed on marks: each replica first asks the others for their logs.
[The design and its cost](bug-snapshot-during-a-cut.md) are shared. Sending the number after each sync was not tried, since that packet can be lost too.

The test is `TestBugLastSyncIsToldToNobody`.

**Attacked** along with [the recall](bug-snapshot-during-a-cut.md).
