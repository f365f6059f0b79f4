# A voter whose copy did not fit never got the room of a disk that was set aside

`voters_copy_asks_for_no_room`.

**Who found it.** A review of the code, and then a test. We have not shown it on real processes.

**How it showed.** A voter came back and needed a snapshot, which did not fit. Its store did not count as cramped. So its node would have kept a damaged disk that it had set aside, and the replica would have stayed behind.

**The cause.** `Store.Cramped` knew only of newcomers' snapshots. A voter's are refused by another rule, with a record of its own.

**The fix.** It goes by both. What may be deleted, and on whose word, is unchanged.

**Test.** `TestBugVotersCopyAsksForNoRoom`.

**Cost.** None.
