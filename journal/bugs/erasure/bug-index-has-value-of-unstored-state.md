# An index had a value that the stored state did not give

**Who found it.** An independent tester, as `index_has_value_of_unstored_state`.

**How it showed.** A function added six months to a time in Berlin. The index had 07:00Z, and the stored state, which keeps only the offset, gave 08:00Z.

**The cause.** A turn took the entries from the handler's copy of the state.

**The fix.** It reads the stored state back, as a build of the index does. To do so only when the copy's value changes would miss a turn that changes only the stored one's.

**Test.** `TestIndexGoesByTheStateAsItIsStored`.

**Cost.** One more decoding of the state in each turn of a type that has indexes. Entries that are wrong already stay so until the index's version is raised.
