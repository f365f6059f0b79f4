# A text that was read as a quoted number lost its zeros

**Who found it.** One of our testers.

**How it showed.** An account's number was the text `"0012345"`. A release made it an `int64` with the option `,string`, and saved `"12345"`.

**The cause.** `encoding/json` reads any spelling of a number between quotes, and nothing compared that with what it would write.

**The fix.** A stored integer between quotes must be in its shortest form, as a map's key must. That needs no stamp. A float must be spelt as it would be written, if the stamp says that it was a text.

**Test.** `TestBugTextReadAsQuotedNumberLosesItsZeros`.

**Cost.** None.
