# A dozen scans took a node to twice its memory

`scans_outgrow_memory`

**How it showed.** Twelve turns each looked at the first of 1,000 items of 60 kB, on a node with `--memory 256MiB`.

**Cause.** `Collection.Scan` read all of its items before it yielded the first. No budget counted them, and any number of turns may scan at once.

**Fix.** It reads 16 KiB at a time, or one item if that is more, as its loop goes on. The loop still sees the items as of the call:
it reads through a copy of the turn's own changes, and the rows below those do not change during a turn.

**Test.** `TestBugScansOutgrowMemory` bounds how far a scan reads ahead, and changes the collection on every page.

**Cost.** A scan opens an iterator for each page, and in a sandbox makes a round trip for each; not measured. One that stops early reads less than before.
What a handler itself keeps of the items is still its own affair.

**Attacked.** By reading only. A put or a delete replaces a row and never changes one, so the copy stays as of the call. A read that fails on a later page still fails the turn.
