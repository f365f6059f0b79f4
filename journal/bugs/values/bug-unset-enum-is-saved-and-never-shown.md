# A state was saved that no reader could be given

**Who found it.** An independent tester, as `unset_enum_is_saved_and_never_shown`.

**How it showed.** An enum's marshaler rejected 0, in a field without `omitempty`. The send got 200, and reads and exports of that actor then failed.

**The cause.** The writer excuses such a zero for the sake of `omitempty`, and did so without it too.

**The fix.** A state or an item with such a zero is made into JSON before it is saved, and the turn fails if it cannot be.

**Test.** `TestZeroThatReadersCouldNotBeGivenIsNotSaved`.

**Cost.** An actor that has such a zero already takes only turns that set it, until the field gets `omitempty`.

**The other door.** To add such a field made reads of stored actors fail too. The gate now refuses that release: `TestAddedEnumMustLeaveStoredValuesReadable`.
