# A validator's rename of an enum's member was taken for a loss

`validators_rename_is_taken_for_a_loss`.

**Who found it.** An independent tester.

**How it showed.** Every turn of the actors with the old name got 500, if the enum also had `_missing_`.

**The cause.** The check asked whether the enum would change the stored name, and not whether it had.

**The fix.** Where the type has a validator that runs first, a member other than the one that the enum would give is the validator's.

**Test.** `clients/python/actor_tests/test_values.py`.

**Cost.** In such a type, a later validator that replaces what `_missing_` gave hides that loss.
