# After two kills, a busy handler waited for a sandbox to start

`slow_setup_stalls_a_handler_after_two_kills`. Fixed.

**Who found it.** One of our testers.

**How it showed.** A program takes 19 s to start. Two nodes were killed and restarted in turn. With all nodes up, every actor that used the busy handler then took no turn for 21 s.

**The cause.** Two deaths put the handler on probation, and each of its calls waited for the sandbox, which runs the program's set-up.

**The fix.** If all that is known against a handler is that it was busy at deaths which may have been kills, its calls wait for a sandbox only until 2 s after its launch. Then they run in the node, and the probation begins when the sandbox is ready.
They still wait if Go has reported a crash, if a sandbox has crashed, or if one call was running at two deaths, which is how a deadly message that is tried again looks.

**Test.** `TestBugSlowSetupStallsAHandler`.

**Cost.** While such a sandbox starts, a new message that calls `os.Exit` can kill a node, if none of its kind has been tried twice.

**What is left.** A call that was itself running at a death, and comes again after that node is back, waits for the sandbox with its actor. If it did not, one message could kill more than a majority.

**The test failed by luck,** in 3 runs of 5,000, and in 13 of 94 with yields put before every lock. Its sandbox got ready at 19 s, the very instant of a call.
If that fell between the call's two looks at the sandbox, the call both put off the probation and was rehearsed, so 12 were counted. That does no harm.
The sandbox now gets ready between two calls, and the count must be exactly 11, where 10 or 11 passed before.
