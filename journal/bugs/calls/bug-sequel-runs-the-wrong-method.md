# A message that was its own sequel called a service without end

`sequel_runs_the_wrong_method`.

**Who found it.** One of our testers.

**How it showed.** One struct had `Apply` and `Resume`, was registered with `On`, and gave itself to `actor.Call`. The reply ran `Apply`, which called again: one message made 429 payments in 2 s.

**The cause.** A sequel was looked up by its Go type, and nothing asked how that type was registered.

**The fix.** A turn fails, with advice, if it gives as a sequel what is not registered as one, or sends or sets a timer with what is. A type with both `Apply` and `Answer` still runs the one that it is registered for, which the documentation of `On` now says.

**Test.** `TestBugSequelRunsTheWrongMethod`.

**Cost.** None for a sound program.
