# A foreign key stopped a refill

`foreign_key_stops_a_refill`.

**Who found it.** An independent tester.

**How it showed.** `refill` failed with SQLSTATE 0A000 if any table referred to one of the sink's.

**The cause.** It truncated each table by itself.

**The fix.** The tables are truncated together. If another table refers to one, their rows get the position 0 instead, and those that the copy has not replaced are deleted after it. A plain `DELETE` would have cascaded to users' rows of live actors.

**Test.** `TestRefillKeepsWhatRefersToLiveActors`.

**Cost.** Such tables show their old rows until the copy is over, and `/readyz` says so. The sink has one more table, `_stale`.
