# An id that ended in a space was two ids

`padded_id_applies_twice`: a fee with the id `"INV-812   "` was sent by `keelhaul send` and repeated with `curl`, and was charged twice.

**Cause.** HTTP strips spaces and tabs from the ends of a header, and a batch kept them. A column of fixed width gives such ids.

**Fix.** An id is valid only if a header can carry it unchanged (`api.ValidID`): no space or tab at either end, and no other control character. A batch gives 400 for any other,
as an `id` or in `after`, and the Go client refuses it before sending. The Python and TypeScript clients did so already. A single send cannot see the padding, so that copy is applied, once, under the bare id.

**Test.** `TestBugPaddedIDAppliesTwice`.

**Cost.** A sender whose batches had such ids now gets 400, and must trim or escape them. Those that an earlier version saved with their padding stay so, and are
[found by the bare id](bug-old-padded-id-applies-twice.md).

**Not taken.** Trimming ids in a batch would have made `"a"` and `"a "` one id in silence, and would have applied again every padded id that was saved before.

**Attacked.** An independent reviewer found that the test fails with the fix undone, and that the ids saved before it [were applied again](bug-old-padded-id-applies-twice.md). That is fixed.
