# With `ids: own`, long ids became dead letters

`own_ids_bury_long_ids`.

**Who found it.** An independent tester.

**How it showed.** Ten sound records with ids of 128 bytes were all called invalid.

**The cause.** The source adds 9 bytes to each id.

**The fix.** A valid id that would get too long is replaced by its digest. No such id has been applied, so none changes.

**Test.** `TestOwnIDIsValidIfTheRecordsIs`.

**Cost.** The history shows the digest in place of such an id.
