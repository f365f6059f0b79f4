# A retyped word passed every check

**Who found it.** An independent tester, as `retyped_word_passes_every_check`.

**How it showed.** A field went from `netip.Addr` to `netip.Prefix` without a `Migrate`. The check in CI, the gate and `status --check` passed, and no actor could be read.

**The cause.** All types with text methods have one schema.

**The fix.** The gate's record, and the file of schemas, keep each such type's Go name and a hash of its fields, by path. A release in which both differ is refused unless it converts. One alone may differ, as after a rename or a library's upgrade. So to delete a `Convert` between two words is refused too.

We could have put this into each value's schema. That would change every schema's id, and with it receipts and the choice among forms, and earlier nodes could not read it. The record only gains a member, from cluster version 12.

**Test.** `TestVerdictsOnTypesWithMethods`, `TestTypesAreRecordedOnlyFromTheirClusterVersion`.

**Cost.** To change to another library's decimal needs a conversion, even if both write the same. A file of schemas must be updated once.

**What is left.** The gate knows only the types of releases that have run at cluster version 12, or that a file of schemas was updated with. Two enums of one integer type pass for a rename; a name that the second lacks waits.
