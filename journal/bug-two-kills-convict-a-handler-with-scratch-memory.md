# Two kills convicted a handler that needs much memory for a moment

`two_kills_convict_a_handler_with_scratch_memory`.

**Who found it.** One of our testers.

**How it showed.** A sound handler needs 32 MiB for 20 ms, and gets 20 messages a second, on nodes of 256 MiB. After two kills 97% of its sends failed, for minutes. It came with [rehearsals](bug-sandbox-refusal-is-final.md).

**The cause.** Rehearsals pile up while a sandbox starts, and then all ran at once and passed its limit of memory. No call did so alone, which counted as proof of a crash by two at once. Each new sandbox began with such a pile.

**The fix.** A sandbox that runs out of memory with several calls in it proves nothing. The next runs an eighth as many at once, down to one, until the pool has been idle or one of those calls has crashed alone (`internal/sandbox/pool.go`).

**Test.** `TestBugTwoKillsConvictAHandlerWithScratchMemory`. For the other side, `TestALeakIsFoundThoughItsCallsComeInCrowds` and `TestOneHungryCallLeavesTheOthersTheirPace`. In the tester's script 0 to 3% of the sends now fail, as before the kills.

**Cost.** The first pile still ends a sandbox or two, and its calls wait for their repeats. A busy handler whose goroutines leak memory takes a few more crashes of a sandbox to be convicted, and a node may die of it meanwhile.
