# A 403 took the place of a message that had heard ErrUnknown

**Found by** an independent tester: `unknown_message_loses_its_place_to_a_403`.

**How it showed.** In Go, "released" was applied before "held".

**Cause.** Every rejection but 401 counted as a verdict on the message.

**Fix.** `judgesMessage` lists the codes that are one. Any other leaves the message in its place.

**Test.** `TestCasesOfDoubt`, on all three clients: "a message keeps its place through a 403".

**Cost.** The actor's later messages are blocked until the token is mended, or the message is forgotten.
