# The upgrade stranded a set that was stored with repeats

`upgrade_strands_a_set_with_repeats`

**Who found it.** An independent tester of [the fix for lists and sets](bug-rollback-to-a-set-drops-repeats.md), before that was released.

**How it showed.** Under 0.1.0 a Python release had turned a `list` into a `set`. After the upgrade an actor with repeats got 500, and "keep it a list". But the gate refused a release with a list, and a migration from one.

**The cause.** Two fixes together. The load refuses to drop a repeat, and the gate recorded "a set" as the first reading of values that had been written as lists.

**The fix.** The gate admits a list wherever a set was recorded, since that reading drops nothing. The other way is still refused.

**The test.** `test_a_set_may_become_a_list_but_no_list_a_set`, in the Python library's tests.

**The cost.** After such a change the record still says "a set", so a rollback is admitted. It cannot drop a repeat, but may reorder the list.
