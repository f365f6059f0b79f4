# An actor that was erased again and again was never purged

`busy_actors_erasure_never_ends`, found by an independent tester: with 200,000 ids and 20 erasing turns a second, its data outlasted the purges.

**Cause.** Replicas dropped every step of an erasure that a later one had replaced, and so the last, which asks for the purge.

**Fix.** From cluster version 12 a step says that it outlasts later erasures. It redacts up to its own position, and the last has the files purged. Only the latest erasure deletes the row that readers go by. Old entries are applied as they were.

**Test.** `TestErasureIsFinishedThoughLaterOnesOvertakeIt`.

**Cost.** One field in such an entry. Each pass still reads all the actor's rows.
