# A gob could not drop a zero struct and lose a table at once

`dropped_zero_struct_beside_a_table_waits`.

**Who found it.** One of our testers, in [a fix](bug-old-host-erases-a-hidden-pointer-to-zero.md) that had not been released.

**How it showed.** A release declared a struct `actor.Dropped`, and removed its field for a shared table. An actor in which that struct was zero got 503 for good.

**The cause.** The table may go if the gob is written again with all of its values. Since that fix, to be there is a value too, and gob always writes a struct.

**The fix.** That does not count within a field which the reader lacks and has declared `Dropped` (`forgetZeros` in `binary_gob_fields.go`).

**Test.** `TestBugDroppedZeroStructBesideATableWaits`.

**Cost.** It goes by the name. So a hidden pointer to zero is as unguarded as at version 9 if another struct of the state has a `Dropped` field of its name. That is **open**, as a case of `namesake_hides_a_lost_field`: `TestBugDroppedNamesakeHidesAPointerToZero` is expected to fail.
