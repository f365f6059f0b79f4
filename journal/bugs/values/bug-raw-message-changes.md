# A `json.RawMessage` came back as other bytes

**Who found it.** The outside tester, as finding 5. It was reproduced at 379c13b, on real processes.

**How it showed.** A nil one came back as `null`, an `&` as `\u0026`, and a space not at all, so a checksum failed.

**The cause.** encoding/json makes those changes, and the check at a save made them on both sides before it compared.

**The fix.** The [stamp](../../decisions/stamps-on-stored-values.md) holds the edits that give the original back, and the check is exact. So it is for an empty `json.Number`, and a `big.Float` that has no precision yet. To refuse such values would have stopped ordinary programs, and the JSON could not change, since the keys of calls are made from it.

**Test.** `TestBugRawMessageChanges`, `TestEditsGiveTheTextBack`.

**Cost.** Nine bytes for each that is altered, and about four for each place in it. Beyond 128 KiB in one value, that counts against its limit. A value that has raw JSON is compared once more as it is saved.

**What is left.** A value that was saved before cluster version 7 [has no stamp](bug-unstamped-value-is-misread.md). A reader over HTTP still gets the JSON compacted.
