# A newer Go client could not read a state whose marshaler adds a member

**Who found it.** A test, as `derived_member_fails_a_newer_client`: seed 59 of `test/pairs`, once that had typed clients.

**How it showed.** The client's type had gained a field, and its read failed with "it may have moved".

**The cause.** The derived member counted as one that the client lacks, unless the client wrote the whole answer again byte for byte.

**The fix.** It is enough that the client's own marshalers write every member of the answer, with its value.

**Test.** `TestNewerClientTakesNoDerivedMemberForAMovedField`.
