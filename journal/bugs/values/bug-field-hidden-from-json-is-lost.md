# A field that was hidden from JSON was not stored

**Who found it.** An independent tester, as `field_hidden_from_json_is_lost`.

**How it showed.** A sign-up got 200, and at the next turn its `PasswordHash`, tagged `json:"-"`, was empty.

**The cause.** That tag was taken to mean "not stored", though programs use it for "not shown". The check of a `ByMethods` save passed over such a field too.

**The fix.** Only the tag `store` says what is stored. A field hidden from JSON that has none stops the program, unless it is a lock or has no size. Within `ByMethods` it is compared like any other, so a save that would lose it fails.

**Test.** `TestWhatCannotBeSeenThroughDoesNotStart`, `TestWhatWouldNotComeBackIsNotSaved`.

**Cost.** A program that hides a cache so must add `store:"-"`.
