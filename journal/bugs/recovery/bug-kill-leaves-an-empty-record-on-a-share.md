# A kill left an empty record on a share without hard links

**Found by** an independent tester, as `kill_leaves_an_empty_record_on_a_share`. The archive ended for good, and `promote` refused.

**Cause.** `Create` claimed the name with an empty file, and then renamed.

**Fix.** A whole file gets its name from a gate, a folder that holds one file at a time. The next writer deletes a dead one's file there. The argument is in `internal/storage/objects/publish.go`. `RENAME_NOREPLACE` was passed over, since many such shares lack it, and a folder as the record, since older readers could not read that.

**Test.** `TestWithoutHardLinksANameHasOneWholeFileOrNone`.

**Cost.** About six more requests for a record on such a share. Programs of cluster version 13 do not use the gate, so there an old and a new writer that race for one name do not exclude each other. An empty record that an old program has left must still be deleted by hand.
