# A sink never wrote a page that took over 5 s to reach PostgreSQL

`narrow_link_stops_a_postgres_sink`.

**Who found it.** An independent tester, before it was released.

**How it showed.** At 4 Mbit/s, none of 600 rows had arrived after 74 s, and the server had ended 12 sessions as idle.

**The cause.** The fix for `dead_machine_keeps_its_tables` has the server end a session after 5 s of silence, and a statement counts as silence until all of it has arrived.

**The fix.** A page's transaction raises that limit by the page's size, up to the minute that a write has. Smaller statements would not have covered one large state.

**Test.** `TestPageGetsThroughANarrowLink`.

**Cost.** A connector that is paused within a page's transaction keeps its part 15 s longer for each MiB of the page, and a minute at most. Keepalives still find a dead machine in about 5 s.
