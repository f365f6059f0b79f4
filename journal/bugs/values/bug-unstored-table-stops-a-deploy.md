# A table that is not stored stopped a deploy

**Who found it.** One of our testers, in [two](bug-shared-default-hides-a-stored-map.md) [fixes](bug-shared-default-passes-for-a-map-of-its-size.md) that had not been released.

**How it showed.** A binary state had an unexported field for a package's table, which its form did not hold. Its actors got 503 when a release removed that field, or when one that added it was rolled back.
A gob with the time of its saving, in seconds, could not lose a cache. If the handler held a copy of the table, even the unchanged program could not read such a gob a second later.

**The cause.** There were three.

- The writer looked for what its handler's state shared with a reading, and the reader for what two readings share. So a copy got a digest that no reader could check.
- A reader that lacked a shared field was refused, whether the form held it or not.
- A gob's field counted as varying only if two writings in a row differed, and seconds seldom do.

**The fix.** The writer also leaves out what two readings share. A reader may lack an unexported field if it writes the form again, with nothing but the clock taken on its size.
A gob's field was also taken to vary if the reader wrote the present time there. That [lost a stored time](../cluster/bug-stored-time-passes-for-the-clock.md), and is undone.

**Test.** `TestBugUnstoredTableStopsADeploy`.

**Cost.** A state with an unexported map, or with an interface, is decoded once more at each save. For 600 KB in 25,000 small maps, the part of a save that shares the handler's time limit took 0.59 to 0.70 s against 0.48 to 0.65 at version 8, and a load 0.17 to 0.26 against 0.12 to 0.20, in four runs each on a busy machine. So a state that was near the limit overruns sooner. No format has changed.

## What is left

`sound_changes_are_newly_refused`. **Open.** Some forms are not written again as they were: those with a clock, a cipher, a checksum of a gob, a new version byte or a new member of JSON.
Their bytes do not show that what differs is not the table, so the actor waits, and loses nothing, if:

- a release removes the field for a table or for a cycle, or swaps each state's copy for the table itself. Keep the field as it is.
- a release removes a cache from a gob with such a checksum, or with a clock in seconds. Keep it as `actor.Dropped`.
- the table has changed since the release of version 8 [saved a copy of it](bug-copied-table-stops-an-upgrade.md#what-is-left).

The writer could try its form without the table, and say in the stamp that it is the same. That was not built, since it is no proof: a marshaler
that writes "standard" for a nil table writes the same for the standard one, and a reader that lacks the field would drop that name.
`TestBugDatedFormCannotLoseATable`, `TestBugTimedGobCannotLoseATable` and `TestBugTimedGobCannotLoseACache` are expected to fail.
