# A `json.RawMessage` switched off its neighbours' digests

**Who found it.** The outside tester, as finding 3. It was reproduced at 379c13b, on real processes.

**How it showed.** A gob state had a list of lines, each with a `json.RawMessage`. An old host erased a field that had been added to the lines.

**The cause.** A value that has its own idea of equality gets no digest, since it may ignore what the form does not keep. That took the digests from the whole of the state's field that it lay in, and `json.RawMessage` and `json.Number` counted as such.

**The fix.** Those two get digests. Any other exemption, for `Equal`, `Cmp`, a lock or a global, covers only its own field. A field that has no place now gives 503 and not 500, as it does in JSON.

**Test.** `TestBugRawMessageHidesBinaryField`.

**Cost.** Nine bytes for each field that had no digest. The format is the same, and earlier programs check the new entries too.
