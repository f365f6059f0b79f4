# Another library's tag made the upgrade drop a field

**Who found it.** A review, as `foreign_store_tag_loses_a_field`.

**How it showed.** An exported field that was tagged `store:"-"` for another library became zero in the upgrade to cluster version 11. Only the changelog warned of it.

**The cause.** That tag got its meaning here at that version, and nothing asked whether it was meant.

**The fix.** The program must say so, by declaring the struct `ByFields`. Otherwise a node leaves an old folder as it is and exits, and after a restore such values wait.

**Test.** `TestOldValueWaitsRatherThanLoseAFieldToATag`.

**Cost.** One declaration, for a program that means the tag and has old values left.
