# One crash held a busy handler that needs much memory for a moment

`one_crash_holds_a_handler_with_scratch_memory`. Fixed. It was a regression of eee4f921.

**Who found it.** An independent tester.

**How it showed.** A handler needed 48 MB for a moment, and had 60 clients, on nodes of 256 MiB. From 20 to 40 s after one stack overflow in it, no send passed.

**The cause.** One crash has every call rehearsed for 3 minutes. [Rehearsals pile up](bug-two-kills-convict-a-handler-with-scratch-memory.md), and together passed each new sandbox's limit of memory, which counted as proof against the handler.

**The fix.** Once a handler alone has used up a sandbox's memory, by no one call, its rehearsals begin one by one. Each waits until the last has returned, or has run for 100 ms.
The crashes before that prove nothing if Go has traced each of the handler's deaths to a call, since a leak's would not be.

**Test.** `TestSoundCallsStopPassingTheLimitTogether` and `TestACrowdsMemoryHoldsCodeOnlyIfANodeMayHaveDiedOfIt`. For the other side, `TestALeakIsPutDownToACrowdOnlyAtFirst`.

**Cost.** Such a handler may get [as few as ten rehearsals a second](bug-one-crash-puts-a-handler-in-single-file.md) on each node, until the sandbox has been idle for 10 s. One that both crashes and leaks can kill its nodes once more before it is held.
