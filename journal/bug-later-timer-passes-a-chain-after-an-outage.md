# After an outage, a later timer passed a chain of earlier ones

`later_timer_passes_a_chain_after_an_outage`. Fixed. 79a1140c has it too.

**Who found it.** An independent tester.

**How it showed.** Each of five steps set the next for a second after its own due time, and a "close" was due after the last. After an outage they fired as 1, 2, close, 3, 4, 5.

**The cause.** A timer let only those go first that were set when it came to its turn, [so that no chain could starve it](bug-chains-of-timers-starve-a-later-one.md).
And one that was let go first did not look whether another had just set an earlier one.

**The fix.** Every timer looks for earlier ones at its turn, however new they are. The actor notes whether its timers make headway: they come to a due time that it had not reached, or gain on the clock.
Only after 32 new timers in a row that do neither is a chain passed. Such a chain may never end, and then no system could both keep the order and fire the later timer.

**An attempt that failed.** Each waiting timer counted for itself. Forty of them then waited one after another, and `TestChainsOfTimersInThePastHoldUpNoLaterOne` failed.

**Test.** `TestLateTimersWaitForAChainOfEarlierOnes`.

**Cost.** A timer waits while its actor's chains catch up, however long that takes. Sends and mail do not. An active actor that has fired a timer takes 48 more bytes.
What an actor has reached is not saved. So after a failover a chain that keeps setting itself for an hour ago makes headway, and holds a later timer for up to that hour.
