# A kill brought back the hold on code that had been mended

`kill_after_the_fix_holds_mended_code`.

**Who found it.** One of our testers.

**How it showed.** A late panic had earned a hold, and its fix was deployed in good order. After one `kill -9` the mended handler got 503 on that node, by the code for 85 minutes. The older holds probably had the same fault.

**The cause.** After a death, a node took all deaths of the last hour to be of its own code, also those from before the deploy.

**The fix.** The recorder keeps the time of the last orderly start, in a slot that earlier releases pass over. No death before that holds a call.

**Test.** `TestBugKillAfterTheFixHoldsMendedCode`.

**Cost.** None.
