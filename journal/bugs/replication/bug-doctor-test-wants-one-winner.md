# The test of the failover log wanted one winner of the elections

**How it showed.** `TestDoctorAndLogsTellAFailover` failed once in a full run. It kills n3 and wanted `in_place_of=[n3]` in n1's log.
n1 had won all 40 of n3's shards, said `in_place_of="[n2 n3]"`, and handed 20 to n2 two seconds later. Every line was true.

**Cause.** Each survivor learns of the death when its own dial is refused, and they learn it some milliseconds apart. If n2's tick falls in between,
it asks for pre-votes while n1 is still loyal to n3, and n1 ignores them. n1 is second in line, and its turn comes 200 ms later, before n2's next.
Logging at both ends showed this, in a run of 120 that took that course. It is as designed: the preference is advice, and any replica may win.
It costs those shards 200 ms more, and one hand-over. A pause of 200 ms on n2 would do the same, so no change to the election could make the old test sound.

**Fix.** The test was wrong. It now also accepts `in_place_of="[n2 n3]"`, but only if n1 goes on to give shards to n2, which shows that it did stand in for n2.
A log that names n2 without cause still fails, and so does one that does not name n3. No limit, timing or workload changed.
