# A rollback from a list to a set dropped repeats

`rollback_to_a_set_drops_repeats`

**Who found it.** An independent tester.

**How it showed.** Fees of [500, 500, 100] became [100, 500], through a turn that did not touch them.

**The cause.** A set and a list have one stored schema, and pydantic drops repeats as it reads.

**The fix.** The gate records which of the two each path is read as, and refuses a release that differs, since even a list without repeats would lose its order. Where the gate cannot see, a load that would drop a repeat fails the turn. So does one that would respell a text, such as `"007"` as a `Decimal`. See [the decision](../../decisions/630-a-load-loses-nothing.md).

**What is left.** A body or mail with repeats is read as the set that its handler declares.

**Test.** `Releases` and `Loads` in `test_values.py`, and the shared case "a rollback to a set drops no repeats".

**Cost.** A change between a set and a list needs a migration, or a new name.
