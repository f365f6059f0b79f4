# An added name stopped a source at its next start

`added_name_stops_a_source_at_its_next_start`.

**Who found it.** An independent tester.

**How it showed.** A source took a new kind of record. It stopped at a later restart with the same file, since one partition had been quiet.

**The cause.** That partition's bookmark in the group kept the old digest, so the ledger's rules did not count for it.

**The fix.** The ledger's entry names the earlier digest that its rules cover too.

**Test.** `TestAddedKindOutlastsRestartsWhileAPartitionIsQuiet`.

**Cost.** One more member in the ledger's entries.
