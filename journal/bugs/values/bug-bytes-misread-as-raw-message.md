# Bytes were misread as raw JSON

**Who found it.** One of our testers.

**How it showed.** `[]byte` became `json.RawMessage`, and the handler got the base64, in quotes.

**The cause.** Raw JSON takes anything, and was exempt from the marks that tell text from bytes.

**The fix.** Bytes or text in the [stamp](../../decisions/stamps-on-stored-values.md) fail where the reader has raw JSON (rule 6). Without a stamp, the mark of bytes does the same. The option `string` on a text is now seen too.

**Test.** `TestBugBytesMisreadAsRawMessage`.

**Cost.** That of the stamps.

**What is left.** A text that was saved before cluster version 7 is still read as raw JSON, with its quotes.
