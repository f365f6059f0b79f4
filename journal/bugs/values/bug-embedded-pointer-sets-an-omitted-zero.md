# An omitted zero behind an embedded pointer became a given one

**Who found it.** An independent tester, as `embedded_pointer_sets_an_omitted_zero`.

**How it showed.** A card embedded `*Terms`, whose omitted limit became a `*int`. The card then had a limit of 0.

**The cause.** Such a field is stored as a pointer, and its schema is just that of a `*int`, whose 0 is a value.

**The fix.** The writer records the fact: the pointer's byte is 2 where it leads to an omitted zero. Earlier releases take any byte but 0 for a pointer, and so read it as they did. On the way back, a given 0 now waits for a host that would omit it.

**Test.** `TestOmittedZeroBehindAnEmbeddedPointerIsNoValue`.

**Cost.** None.

**What is left.** A value that was last saved before this fix lacks that byte, and still gets a pointer to 0. To pair the pointers by their shape would mend that, but would erase a given 0 when a `*int` moves into an embedded struct: both pasts have the same bytes.
