# A member from the clock stopped a newer Go client

**Who found it.** A test: `test/pairs`, with the seeds 761 and 2840.

**How it showed.** A marshaler added the time to each answer. A client whose type had only gained a field was told that this might have moved.

**The cause.** A member counted as the marshaler's own only if the client's marshaler wrote the same value for it.

**The fix.** If it writes all of the answer's names, the read fails only if the node's type has a field that the client's lacks.

**Test.** `TestNewerClientTakesNoVaryingMemberForAMovedField`.
