# An early answer lost the word that its reply was erased

**Found by** an independent tester: `early_answer_hides_an_erasure`.

**How it showed.** After a host was killed, `Ask` gave a nil reply and no error.

**Cause.** A part of an early answer has no field for `Erased`, and every acknowledgement but a duplicate went into one.

**Fix.** `api.FitsEarly`, beside the encoder, lets through only what a part carries whole.

**Test.** `TestAcknowledgementLeavesEarlyOnlyIfItsPartCarriesAllOfIt` sets each field by reflection, so a new one fails it.

**Cost.** None.
