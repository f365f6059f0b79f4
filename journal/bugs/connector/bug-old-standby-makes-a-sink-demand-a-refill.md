# A rolling upgrade of connectors stopped a sound sink

`old_standby_makes_a_sink_demand_a_refill`.

**Who found it.** An independent tester, before it was released.

**How it showed.** A standby of 79a1140c deleted an erased actor's row. The new connector then said "has lost rows", and asked for a refill.

**The cause.** That release leaves the row's key in `_samples`, which looked like an emptied table.

**The fix.** `_sampled` records each write of a cursor by a connector that keeps the samples. Whoever takes a part that another wrote last drops the samples without rows, and until then the other parts draw no conclusion from one.

**Test.** `TestRowsThatTheLastReleaseDeletesAreNotLost`, which runs that release's program.

**Cost.** One more table, and one more statement a page, in the same round trip. A table that is emptied while 79a1140c is some part's last writer goes unnoticed, as it does under that release.
