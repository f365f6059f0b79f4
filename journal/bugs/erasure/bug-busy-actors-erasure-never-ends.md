# An actor that was erased again and again was never purged

`busy_actors_erasure_never_ends`, found by an independent tester: with 200,000 ids and 20 erasing turns a second, its data outlasted the purges.

**Cause.** Replicas dropped every step of an erasure that a later one had replaced, and so the last, which asks for the purge.

**Fix.** From cluster version 12 a step says that it outlasts later erasures. It redacts up to its own position, and the last has the files purged. Only the latest erasure deletes the row that readers go by. Old entries are applied as they were.

**Test.** `TestErasureIsFinishedThoughLaterOnesOvertakeIt`.

**Cost.** One field in such an entry. Each pass still reads all the actor's rows.

**The tester's script still fails about one run in two, and is wrong.** It takes the idle actor's data leaving the disks as the sign that a purge has come, and gives the busy one's 15 s more.
But the idle one's was never flushed, so it goes when its segment of the log is written over, with no purge. We timed both in two runs, with 300,000 and 200,000 ids, and purges 40 s apart after the first.
The idle one's data went at 32 and 24 s from the start, before any purge. The busy one's went at 62 s in both, with the first, which comes a minute after a start. So the promise held, and no code changed.
