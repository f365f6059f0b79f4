# Crashes kept sound handlers in the sandbox for days

`crashes_keep_sound_handlers_in_the_sandbox`.

**Who found it.** One of our testers.

**How it showed.** After six crashes every turn of every handler was rehearsed, at a third of the rate. By the code that lasts 11 hours, and a month after eight. A deploy did not end it.

**The cause.** That term counted each crash at which the code had run, even if it was known to be another's, and even from before an orderly start.

**The fix.** It leaves out the crashes that Go's report or a rehearsal has traced to other code, and ends with a deploy, as holds do (`servesForCrashes`).

**Test.** `TestBugCrashesKeepSoundHandlersInTheSandbox`.

**Cost.** A deploy that does not mend a deadly handler may cost one more death. Crashes that nothing explains still have all code rehearsed until a deploy.
