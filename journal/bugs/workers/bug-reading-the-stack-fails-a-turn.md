# A Python handler that read its stack always failed

**Found by** an independent tester: `reading_the_stack_fails_a_turn`.

**How it showed.** `inspect.stack()` or a log line with `stack_info` gave 500 with an EOFError.

**Cause.** [The pin](../../decisions/611-a-node-pins-its-code.md) runs the script from a frame of its own, whose loader read a descriptor that had become another file's.

**Fix.** That module drops its loader, and the archive leaves the cache of importers.

**Test.** `TestWhatAProgramDoesAsItLoadsKeepsItsRelease`: reads its stack.

**Cost.** That frame has no line of source.
