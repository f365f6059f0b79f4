# An old receipt takes a crafted body for a repeat

`old_receipt_knows_64_bits`. **Open.** It is what [`short_digests`](../calls/bug-short-digests.md) left, and breaks P3.

**How it shows.** A receipt from before cluster version 3 has 64 bits of its body's hash. Another body with the same 64 bits, under the same id, gets the first answer and not 409 (`TestBugOldReceiptKnows64Bits`).
Nothing is applied twice. The sender must have crafted both bodies before it sent the first; to match a given body takes some 2^64 tries.

**No complete fix is possible.** Once the turn has left the history, the two bodies leave the same bytes on the disk. Whatever the node answers to a repeat is then wrong for one of them, and to refuse both would give 409 to every true repeat of an old id.

**Fixed while the history has the body.** If an old receipt's 64 bits match, the host reads that turn and hashes its body again (`Actor.Repeats`). It refuses only if that body has the same 64 bits and
differs in the rest, so no true repeat gets 409. This helps until the turn expires or is erased, which is about one retention after the upgrade at most.

**Tests.** `TestBugOldReceiptIsCheckedAgainstTheHistory` has the crafted pair, and true repeats of a turn that is kept, erased and expired. On whole nodes, a build that writes old receipts
failed `TestBugShortDigestsOfBodies` without the fix, and passed with it. That build is not kept. `TestBugHostChecksAnOldReceiptAgainstTheHistory` halves a receipt on a host's disk instead, and fails if the host does not make the check. `TestBugOldReceiptKnows64Bits` stands for what is left.

**Cost.** No format changes, and only the repeat of an old id pays. With the rows in memory, on a busy machine, that took 1 µs for a body of 100 bytes, 0.37 ms for one of 256 KiB, and 13 µs to find that the turn had expired.
Reads from the disk were not measured. The old body is held for that moment, outside the memory budget.

**Attacked,** by someone who did not write it, mostly by reading. No way was found to refuse a true repeat. A 409 needs a stored body that shares 64 bits with the repeat and yet differs from it, so a body that was erased or rewritten,
or is another turn's, leaves the old answer unless it too was crafted. `4401034`, `8ebcda1` and `9946fe3` hash the same bytes. A missing row is no error. One that cannot be read fails the disk, as any such read does.

**Meanwhile.** Give each message an id of its own.
