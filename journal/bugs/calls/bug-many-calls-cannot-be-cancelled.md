# A turn that cancelled many calls was too large at every try

`many_calls_cannot_be_cancelled`, found by an independent tester: 600 calls had sequels of 50 kB, and the turn that cancelled them got "it is too large to save".

**Cause.** A cancellation writes its call's row again, and the sequel's body lay in that row until the first failed attempt.

**Fix.** A named call, which is the only kind that can be cancelled, keeps a body of 1 KiB or more in a row of its own from the start. Earlier releases read that form already.
The turn also lets go of each body as it goes. A call that an earlier release made still has its body moved only by its first failed attempt.

**Test.** `TestCancellationWritesNoMoreThanItCountsFor`.

**Cost.** One more row for such a call, and one more read.
