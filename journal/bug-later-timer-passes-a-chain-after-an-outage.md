# After an outage, a later timer passes a chain of earlier ones

`later_timer_passes_a_chain_after_an_outage`. Open.

**Who found it.** An independent tester, on real processes.

**How it showed.** Each of five steps set the next for a second after its own due time, and a "close" was due after the last. After an outage they fired as 1, 2, close, 3, 4, 5. Fifty short chains do the same with no fault. 79a1140c has it too.

**The cause.** A timer lets only those go first that were set when it came to its turn, [so that no chain can starve it](bug-chains-of-timers-starve-a-later-one.md).

**The fix.** Tried in b7259026, and undone. A chain went first until 32 steps in a row had neither reached a new due time nor gained on the clock. An independent tester then found, with no fault:

- `chain_in_the_past_starves_a_timer_again`: a chain that always sets itself for an hour ago held up a reminder. `TestChainThatBeginsInThePastHoldsUpNoLaterTimer` now guards that.
- `each_timer_waits_anew_for_an_endless_chain`: each later timer waited for 32 steps of its own, so only 41 of 150 had fired 16 s after the last was due.
- `many_short_chains_count_as_an_endless_one`: the steps of all chains were counted together, so the order was still wrong.

**Test.** `test/bugs/real/later_timer_passes_a_chain_after_an_outage/run.py`, which is expected to fail.
