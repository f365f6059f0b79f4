# A nil that is not stored stops a deploy

`unstored_nil_behind_a_lock_stops_a_deploy`. Behind a lock it is gone. Without one it is **open,** as a case of [`table_without_a_map_is_walked`](bug-table-without-a-map-is-walked.md).

**Who found it.** One of our testers, who attacked [a fix for omitted nils](bug-lock-hides-a-nil.md).

**How it shows.** A struct with JSON methods points into a constant table, or has a cache that is tagged `json:"-"`. A release turns a `*int` there into an `int`, and the actor gets 503, though no nil is stored. Nothing is lost.
On three nodes, with no lock, the release of version 9 refuses both too.

**The cause.** The walk that lists unset fields cannot tell which of them a marshaler writes, and lists them all.

**The fix.** The walk behind a lock [is undone](bug-save-enters-a-table-behind-a-lock.md).

**The attempt.** We had the walk pass over each field that is tagged `json:"-"`. The cache's release was then served. But a marshaler may write such a field under a name of its own, and an omitted nil in it was then read as zero. So it was not kept.
The attempt for the table [failed likewise](bug-table-without-a-map-is-walked.md).

**Test.** `TestBugNilInACacheStopsADeploy` and `TestBugTableWithoutAMapIsWalked` are expected to fail.

**The way out.** Keep the pointer, or add a `Migrate`.
