# `keys new` failed if the settings named the files that it was to make

`keys_new_needs_its_own_output`.

**Who found it.** One of our testers.

**How it showed.** With `KEELHAUL_CA` already exported, as it tells its user to do, it made no keys and asked for `ca.crt`.

**The cause.** Every command loaded the credentials first.

**The fix.** `keys new` loads none.

**Test.** `TestBugKeysNewNeedsItsOwnOutput`.

**Cost.** None.
