# A gob state with a derived field stopped after a restart

**Who found it.** One of our testers.

**How it showed.** `UnmarshalBinary` worked out a field from the clock. After a restart of the same program every read got 500.

**The cause.** Such a field is excused if the state is written as it was stored, whatever the field holds. But gob numbers types in the order in which a process first uses them, so another process writes other bytes.

**The fix.** A gob is compared with what this process writes for the same state. That must have as many bytes of values as the stored one, so a field that has left the form is still seen.

**Test.** `TestBugGobStateWithDerivedFieldStopsAtFailover`.

**Cost.** None.

**What is left.** A gob that is compressed, or has more than eight other bytes before it or any after it, is not known for one.
