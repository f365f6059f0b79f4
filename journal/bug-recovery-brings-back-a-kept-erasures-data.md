# Recovery brings back a kept erasures data

`recovery_brings_back_a_kept_erasures_data`. Open; no fix has been tried. [Its script](../test/bugs/real/recovery_brings_back_a_kept_erasures_data/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: wrong answer, erased data shown again (no later step of the pages removes it, and the repeated erasure says that it is done)

Needs: an erasure, and a forced recovery of another shard: that of an actor which had mailed the erased one. The erased actor's own shard loses nothing

Promise: "An erasure takes an actor's data out of every answer"; parked messages are "Gone". A recovery undoes only "the erasures that it loses", and "those that were kept do nothing" (docs/erasure.md)

Trigger: an order mails a customer a passport's number, and the customer is erased. The order's turn is lost in a recovery. The operator follows docs/recovered-mail.md and docs/erasure.md:

the lost message is sent again, the parked repeat is skipped, the mail is released, and the erasure is sent again with its id.

Seen, 2 of 2 runs: (a) If the mail had been applied, the skipped turn has its whole body, in the erased actor's history and in the feed, after the turn that told sinks to erase.

(b) If it had been parked, and so dropped by the erasure, `keelhaul mail` lists nothing, nothing is parked, and the repeat is applied: the number is in the state too.

With `--control` the erasure comes after the scan, the repeat is dropped, and the number is nowhere.

Cause (by reading): (a) `redactRecord` (internal/journal/redact.go) clears Root and Way, so the piece is untraced, and `screenOrder` (internal/host/park.go) records a skip with its body.

(b) `dropParked` (internal/journal/erase.go) consumes the piece as `Unrecorded`, which `received` (scan_answer.go) leaves out of the scan as if it were an answer.

Fix to try: let the scan report that a forgotten piece was erased or dropped by an erasure (keep the root, which is a digest of a key and an id), and drop or park its repeat. Record no body for the skip of such a piece.
