# A TypeScript program could start no thread

**Found by** an independent tester: `pin_kills_a_programs_threads`.

**How it showed.** No call left, or the node did not start.

**Cause.** A thread inherits the pin's `--import`, which then found neither its variable nor its descriptor.

**Fix.** It acts only in the main thread.

**Test.** `TestWhatAProgramDoesAsItLoadsKeepsItsRelease`: starts a thread.

**Cost.** A file that only a thread loads is neither named nor pinned, as before there was a pin.
