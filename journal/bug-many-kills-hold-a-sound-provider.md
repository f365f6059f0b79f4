# Many kills in a row had a sound provider held

`many_kills_hold_a_sound_provider`. Open.

**Who found it.** A test.

**How it showed.** After 15 faults in about a minute, one node failed all calls to the payment service for over 30 s: "several calls of its provider were each running at 3 deaths of a node". No check of safety failed.

**The cause.** `holdsProvider` cannot tell kills from a provider that ends the process without a report. 79a1140c has the same rule.

**The fix.** None was tried.

**Test.** None of its own. `TestLostDisks` failed once for it, and can again.

**Cost.** None.
