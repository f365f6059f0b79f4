# A later message passed one whose repeat was told Unknown

`unattempted_repeat_is_overtaken`.

**Who found it.** A review.

**How it showed.** In Python and TypeScript, two calls with one id waited behind another message, and both gave up. One got `Unknown`, which promises the message its place. Yet the next message was applied without it.

**The cause.** Only an attempt could make a message the doubt of its line.

**The fix.** A call that leaves with `Unknown` before its attempt leaves its message at its place, in the actor's line or the type's. Later calls send those first. Another call of that message that gives up afterwards gets `Unknown` too.

**Test.** "A message keeps its place though all its calls give up before an attempt", in `clients/python/tests/test_calls.py` and `clients/typescript/test/calls.test.ts`.

**Cost.** Such a message is held until the next send to its actor, or `forget`, as any doubt is.
