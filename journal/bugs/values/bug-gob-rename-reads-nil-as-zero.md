# A nil in a binary state was read as zero after a rename

**Who found it.** A test: the [generated pairs of releases](../../decisions/pairs-of-releases.md), with seed 95946.

**How it showed.** A gob state's `Limit *int` became `Max int`, with no `Migrate`. A stored nil was read as 0, with no error.

**The cause.** The stamp lists the nil, but a reader that lacked its field passed over it, since it might be an unused field of a later release.

**The fix.** The stamp says how many fields the struct had. A reader that lacks the field and has as many has gained another, and waits.

**Test.** `TestBugGobRenameReadsNilAsZero`.

**Cost.** No bytes. To remove a nil pointer from a binary state while adding a field needs `actor.Dropped` or a `Migrate`, as it does in JSON.

**What is left.** A release that also removes a second field of that struct has fewer, and passes.
