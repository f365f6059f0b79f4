# The check of a load skipped a list that a validator had shortened

`shortened_list_escapes_the_load_check`.

**Who found it.** An independent tester.

**How it showed.** After a rollback two new names were both read as `unknown`, a validator dropped the repeat, and the turn saved that with 200.

**The cause.** Members were compared by their places, and only in lists of the same length.

**The fix.** Those of such a list are read again one by one, as a set's are.

**Test.** `clients/python/actor_tests/test_values.py`.

**Cost.** A list that a validator empties is still not checked.
