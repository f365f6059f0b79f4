# The repeat of a handler's erasure erased later turns

`handlers_erasure_erases_twice`, found by an independent tester: a message whose handler calls `t.Erase()` was repeated after `KeepIDsAfterEnd` had run out, and took the state of a customer who had come back.

**Cause.** Only the receipt of `$erase` was spared, by its fingerprint. Nothing in another receipt said that its turn had erased. `ForgetID` let such an id expire too.

**Fix.** A turn that erases always keeps its id, and from cluster version 12 its receipt says so. The expiry of ids spares those.

**Test.** `TestHandlersErasureCountsOnceWhenOtherIDsAreForgotten`.

**Cost.** Those receipts stay for good, and have one more field.

**What is left.** A receipt from before version 12 has no such mark, and its turn has left the history by the time that it comes due. It is forgotten as before.

**That has ended too.** It was `erasure_before_the_upgrade_repeats`. Old receipts without a reply now stay: [decision 324](../../decisions/324-parking-calls-in-doubt.md), `TestErasureOfVersion11CountsOnceWhenOtherIDsAreForgotten`.
