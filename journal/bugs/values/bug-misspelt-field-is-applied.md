# A misspelt field got 200, and was applied as zero

`misspelt_field_is_applied`. `{"name": "demurrage", "due_at_ms": ...}` set a deadline for 1970, which fired at once.

**Cause.** Unknown fields were ignored on purpose, so that clients could be upgraded before nodes. But an old host that ignores a new field gives a wrong answer too.

**Fix.** `schema.DecodeRequest` refuses an unknown field at any depth. So it does the same mistake in other forms: a field given twice, two spellings of a map's key, and null
(which is what JavaScript makes of NaN) for a field that is not optional and cannot be nil. Every route ends in the one handler, so all have the check. The gateway refuses
unknown and repeated fields in a batch's envelope, where a misspelt `after` cost a send its order. The OpenAPI schemas of messages are closed.

The host judges the body, and not the gateway, which may run another release. It does so after looking for the id, so a retry of an applied id gets its first answer
from any release. That showed a second bug: a host that had been replaced said 400, "not applied", on its own authority, while its successor might have applied
that id. It now has a majority confirm that it is the host, as it does for a 500.

**Tests.** `TestBugMisspeltFieldIsApplied`, `TestBodyThatDoesNotFitIsAppliedByNoRoute`, `TestCutOffHostCallsNoBodyInvalid`, `TestAllOfAClientsBodyMustHaveAPlace`, `TestGeneratedBodiesLoseNoField`.

**Cost.** Clients must be upgraded after the nodes, and a field that is removed must be `actor.Dropped` while clients send it. A 400 for a body takes one round trip
between replicas. A plain message now takes the one-pass decoder; any other takes a second pass. Neither is measured. Four of our own tests and the audit sent fields that did not exist.

**What is left.** A field that is left out is still zero, since Go cannot say that one is required.

**Attacked.** A message with an unmarshaler, even one that only validates, still took null for zero, a field twice in different cases, a rounded integer and a fixed array's
surplus. Those get 400 now (`TestAnUnmarshalerExcusesNoMistakeInABody`), and the standard library's types pass as before (`TestSoundTypesWithMarshalersPass`).
Floods of bodies that do not fit found [another bug](../handlers/bug-bodies-swell-past-memory.md).
