# A stored time passed for the clock

**Who found it.** A test, written to attack [a fix](../values/bug-unstored-table-stops-a-deploy.md).

**How it showed.** One release wrote the time of saving into a gob's field. The next kept the time of payment there, from a field tagged `json:"-"`. An old host served that state, and would have saved it with the present time.

**The cause.** A guess: if the reader wrote a time within 2 s of the present, the stored one was not compared.

**The fix.** The guess is removed. Such a reader waits.

**Test.** `TestBugStoredTimePassesForTheClock`.

**Cost.** A gob with a clock in seconds or milliseconds [cannot lose the field for a table or a cache](../values/bug-unstored-table-stops-a-deploy.md#what-is-left), nor be read by the release from before it gained one. Of 54 sound changes to such a state on real nodes, 23 more now wait. No format has changed.

**What is left.** A field that differs between two writings in a row still goes by its size, as a nonce must. A clock in nanoseconds is one, so that is a case of [`marshaler_changes_a_meaning_unseen`](../values/bug-marshaler-changes-a-meaning-unseen.md).
To compare it too would refuse every encrypted gob that loses a cache, or whose library does. `TestBugStoredTimePassesForANonce` is expected to fail.
