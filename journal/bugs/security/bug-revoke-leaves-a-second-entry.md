# A revoked token went on working if the file had it twice

`revoke_leaves_a_second_entry`. Fixed.

**Who found it.** An independent tester.

**How it showed.** After two copies of `tokens.json` were merged, `token revoke` and `keys check` both succeeded, and the token still got 200.

**The cause.** `RevokeToken` deleted the first entry of the name.

**The fix.** It deletes every entry of the name, and every entry of those hashes under any name. A node refuses entries that disagree on one token, where it used to take the last.

**Test.** `TestRevokingRemovesEveryEntry` and `TestADoubtfulEntryGrantsNothing`.

**Cost.** None.
