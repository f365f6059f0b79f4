# Indented raw JSON counted for more than it was

**Who found it.** One of our testers.

**How it showed.** A service's reply of 978 kB, which was 403 kB once compacted, was taken for 1.26 MB. The service was called for ever.

**The cause.** The edits that give [the original](bug-raw-message-changes.md) back took three bytes for each run of white space, beside the run.

**The fix.** Edits of over 4 KiB are deflated.

**Test.** `TestBugRawJSONCountsAgainstTheLimit`.

**Cost.** Deflating, for such values only.

**What is left.** What is over 128 KiB even then still counts, for a service's reply also below version 7. That takes a value that is near its limit as JSON, and has irregular white space besides.
