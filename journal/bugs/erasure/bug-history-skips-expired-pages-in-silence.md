# A history jumped over turns that expired between two pages

`history_skips_expired_pages_in_silence`.

**Who found it.** One of our testers.

**How it showed.** With a retention of 7 s, a reader paused for 10 s. It got positions 1 to 1,000, then 3,001, and a normal end.

**The cause.** A page begins at the oldest turn that is kept. That is right for the first, and was done for the later ones too.

**The fix.** A page that [names the last turn's token](../recovery/bug-history-ends-well-on-lost-turns.md) must go on from that turn, or gets 410. So does an empty one, if the actor has had later turns.

**Test.** `TestBugHistorySkipsExpiredPagesInSilence`. The tester's script holds.

**Cost.** None. The check is the node's, so it needs a node and a client of this release.
