# An interface in a gob hid a lost amount

**Who found it.** One of our testers.

**How it showed.** A list of entries held structs in interfaces. A release added or renamed a field of one, whose type had a method `Equal`. The other release read the amount as 0, and saved that.

**The cause.** Such a field has no digest, and the stamp lists it as occupied instead. That list was held against the reader's types, and no type shows what is in an interface.

**The fix.** Beneath an interface the list is held against the value that was read (`checkHeld`). A reader that lacks an occupied field must write the form again, and one that has no nil for a stored nil waits.

**Test.** `TestBugGobInterfaceHidesALostAmount`.

**Cost.** An encoding at a load that lacks such a field. No format has changed, and what was saved from cluster version 7 is covered.
The list does not tell apart the fields of one name in entries of different types. So the loss of one is not seen while another entry has a value under that name.
