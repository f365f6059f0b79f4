# An old receipt takes a crafted body for a repeat

`old_receipt_knows_64_bits`. **Open.** It is what [`short_digests`](bug-short-digests.md) left, and breaks P3.

**How it shows.** A receipt from before cluster version 3 has 64 bits of its body's hash. Another body with the same 64 bits, under the same id, gets the first answer and not 409 (`TestBugOldReceiptKnows64Bits`).
Nothing is applied twice. The sender must have crafted both bodies before it sent the first; to match a given body takes some 2^64 tries.

**No complete fix is possible.** Once the turn has left the history, the two bodies leave the same bytes on the disk. Whatever the node answers to a repeat is then wrong for one of them, and to refuse both would give 409 to every true repeat of an old id.
While the history has the turn, its body could be compared. We did not build that, since it would help only for one retention after the upgrade.

**Meanwhile.** Give each message an id of its own.
