# The upgrade stranded a set that was stored with repeats

`upgrade_strands_a_set_with_repeats`

**Who found it.** An independent tester of [the fix for lists and sets](bug-rollback-to-a-set-drops-repeats.md), before that was released.

**How it showed.** Under 0.1.0 a Python release had turned a `list` into a `set`. After the upgrade an actor with repeats got 500, and "keep it a list". But the gate refused a release with a list, and a migration from one.

**The cause.** Two fixes together. The load refuses to drop a repeat, and the gate recorded "a set" as the first reading of values that had been written as lists.

**The fix.** A migration's old model may have a list where a set was recorded, since that reading drops nothing.

**What failed.** The first fix admitted any release with a list. A test refused that, rightly: a rollback, or an old host during the deploy, would then reorder the new lists.

**The test.** `test_only_a_migration_may_read_a_set_as_a_list`, in the Python library's tests.

**The cost.** Such an actor waits from the upgrade until that migration is deployed.
