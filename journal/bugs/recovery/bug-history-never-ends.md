# A long history was never returned

`history_never_ends`. With 200 turns of 100 KiB and 60 ms between the nodes, `History` yielded nothing in a minute.

**Cause.** The gateway joins up to 16 MiB of the host's pages into one answer. If its time ran out it threw them away and said 503, and the next attempt went the same way.

**Fix.** If a page was cut short by large turns and the next fails, the gateway answers with what it has. Readers were already told that large turns can shorten
a page. This serves every client. The Go client also asks for a quarter as many turns after each failure, and doubles that again with each page, for
links on which even one page takes too long.

**Test.** `TestBugHistoryNeverEnds`, and `TestHistoryShortensAPageThatKeepsFailing`.

**Cost.** A few shorter pages after a failover. Python and TypeScript do not shorten theirs: if a single page cannot cross the nodes' link in 1.25 s, they end with `Unavailable`, unless given a longer attempt.

**Attacked.** With the gateway's half undone the test still passed, since the Go client's half is enough for it. `TestAFailureCutsAHistoryShortOnlyAfterLargeTurns` now covers that half.
