# After an outage, a later timer passes a chain of earlier ones

`later_timer_passes_a_chain_after_an_outage`.

**Who found it.** An independent tester, on real processes.

**How it showed.** Each of five steps set the next for a second after its own due time, and a "close" was due after the last. After an outage they fired as 1, 2, close, 3, 4, 5. Fifty short chains do the same with no fault. 79a1140c has it too.

**The cause.** A timer lets only those go first that were set when it came to its turn, [so that no chain can starve it](bug-chains-of-timers-starve-a-later-one.md).

**The first fix.** Tried in b7259026, and undone. A chain went first until 32 steps in a row had neither reached a new due time nor gained on the clock. An independent tester then found, with no fault:

- `chain_in_the_past_starves_a_timer_again`: a chain that always sets itself for an hour ago held up a reminder. `TestChainThatBeginsInThePastHoldsUpNoLaterTimer` now guards that.
- `each_timer_waits_anew_for_an_endless_chain`: each later timer waited for 32 steps of its own, so only 41 of 150 had fired 16 s after the last was due.
- `many_short_chains_count_as_an_endless_one`: the steps of all chains were counted together, so the order was still wrong.

**Why no rule keeps the whole order and starves nobody.** Let a timer be due at T. In program A(n), a chain takes n steps that are due before T, each set by the one before, and ends.
In program B it never ends, as when each step sets the next for its own due time. Handlers are opaque, so until step n has run, a host sees the same of A(n) and of B.
To keep A(n)'s order, the timer must not fire before step n. That holds for every n, so in B it never fires, against promise 4.

**Nor does it help to follow only chains that advance.** Those end, since due times are whole milliseconds. But one whose steps are a millisecond apart and take two falls behind for ever, with no fault.
A timer that is set for an hour after its start would then be an hour late, where 15 s are promised. Any bound on that wait breaks the order of some longer chain.

**The fix** accepts that cost, as for any actor that cannot keep up: [a timer that is set for the future keeps its place](../../decisions/329-the-order-of-an-actors-timers.md). On real processes 0 of 20 actors were then out of order.

**Test.** `TestChainsKeepTheirOrderAfterAnOutage`.
