# A Go client read 0 for a field that JSON passes over

**Who found it.** An independent tester, as `typed_read_zeroes_a_hidden_field`.

**How it showed.** A state had 900 in an unexported field with a tag `store`. `client.Read` gave 0, and no error. It did not call `Loaded` either.

**The cause.** The tag was taken for the author's consent, though it speaks only of storage.

**The fix.** Every typed read, of a state, reply, item or feed, fails for such a type and names the field. The tag `json:"-"` is that consent. What has been decoded is then `Loaded`.

**Test.** `TestAnswerIsNotReadIntoATypeThatItCannotFill`, `TestAnswerIsLoaded`.

**Cost.** A program that reads such a type must export the field or add the tag.

**What is left.** A type with its own `MarshalJSON` decides for itself what readers get.
