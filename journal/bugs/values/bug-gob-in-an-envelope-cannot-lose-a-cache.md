# A gob in an envelope could not lose a cache

**Who found it.** One of our testers, in [a fix](bug-grown-gob-hides-a-lost-field.md) that had not been released.

**How it showed.** A state was a gob whose `[]byte` held another. A release dropped a cache and added a field, and its actors got 503.

**The cause.** The inner gob was counted as bytes, with its descriptions, which had changed.

**The fix.** Bytes that are a gob are measured as one.

**Test.** `TestBugGobInAnEnvelopeCannotLoseACache`.

**Cost.** None.
