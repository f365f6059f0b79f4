# An encrypted address of four bytes was saved and could not be read

**Who found it.** An independent tester, as `encrypted_ip_is_never_read_again`. No release had it.

**How it showed.** A login got 200. Every later turn and read of its actor got 503.

**The cause.** [The mark of a short address](bug-ip-comes-back-in-sixteen-bytes.md) also told the reader to write the same text again. The writer never checked that its own type does, and a cipher does not.

**The fix.** Every word is checked for that first. A short address whose text varies gets a mark of its own, so it keeps its length too.

**Test.** `TestAddressKeepsItsLength`.

**Cost.** One more call of the marshaler, as for any other word.
