# A token whose last type was taken away reached every type

`emptied_types_grant_every_type`. Fixed.

**Who found it.** An independent tester.

**How it showed.** An edit left `"types": []` in `tokens.json`, and within seconds the token could read and send to all types.

**The cause.** Only the command that adds a token looked at its types. A node's reading of the file did not, and no types means all.

**The fix.** `Token.UnmarshalJSON` judges every entry, whoever reads it. It also refuses `null`, which is how many templates write an empty list, and which emptied all three limits.

**Test.** `TestADoubtfulEntryGrantsNothing`.

**Cost.** A node does not start on such a file.
