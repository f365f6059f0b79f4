# Raw JSON was respelled when a Go field was renamed

**Who found it.** One of our testers.

**How it showed.** A type with its own marshalers renamed the field that held a `json.RawMessage`. The stored value came back compacted and escaped.

**The cause.** [Its original](bug-raw-message-changes.md) was found by a hash of the Go names that led to it, and one that was not found was ignored.

**The fix.** An original is found by its JSON alone. Only raw values of one stored value that have the same JSON and different spellings are told apart by place, and a reader that cannot place them waits.

**Test.** `TestBugGoRenameChangesRawJSON`.

**Cost.** None. Equal originals, such as a list's nils, now take one entry between them.
