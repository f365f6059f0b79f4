# In a program that was slow to start, a handler killed nodes for ever

`slow_start_lets_a_handler_kill_for_ever`. Fixed. It came with [the fix of a stall](bug-slow-setup-stalls-a-handler-after-two-kills.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** `Setup` took 3 s, and 300 messages came due whose handler calls `log.Fatal`. There were 39 deaths in 85 s, with no end in sight.

**The cause.** A handler that had only been busy at what may be kills waited 2 s for a sandbox, and then ran in the node. The sandbox ended with the node before it was ready.
The benefit of the doubt was to end when one call met two deaths. But a call that has met one waits for the sandbox, so each death had a new call, and their number counted for nothing.

**The fix.** The wait grows with the deaths that the handler has been at within 10 minutes: 2 s after two, 8 s after three, and after four for as long as the program takes to start.

**Test.** `TestBugSlowStartLetsAHandlerKillForEver`, and `TestKillingThreeNodesStallsNoHandlerForASlowStart` for the other side.

**Cost.** After three kills within 10 minutes a sound, busy handler stands still for up to 8 s, if the program takes that long to start. After four it does for the whole start, at most 20 s, as it did after two at 379c13b.

**What is left.** Such a burst is contained after three deaths, or four if the start takes over 8 s, and those that were under way by then. That is more than a majority. Up to there nothing tells it from kills, after which sound code must not wait.
