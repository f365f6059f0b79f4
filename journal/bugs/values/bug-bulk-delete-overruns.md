# A turn that deleted many large items overran

**Who found it.** One of our testers.

**How it showed.** Deleting 4,380 items of 19 kB had taken 123 ms, and now took over 2 s.

**The cause.** [`Delete` decodes what it deletes](bug-old-node-overwrites-newer-item.md), even if the same type wrote it.

**The fix.** An item whose shape is the reader's own is not decoded, unless the type has JSON methods.

**Test.** `TestBugBulkDeleteOverruns`.

**Cost.** None.

**What is left.** Items without a stamp, of another shape, or with methods are still decoded, in the handler's time. Delete some 20 MB of those in a turn.
