# A refill keeps an erased actor's state

`refill_keeps_an_erased_state`.

**Who found it.** An independent tester.

**How it showed.** An actor was erased while its sink was stopped, and a constraint refused its next state. Another table referred to the sink's. After a refill the erased state stayed, with the position 0, and `_erased` did not list it.

**The cause.** `dropSomeStale` spares each row whose actor waits in `_refused`, and a copy does not show erasures. It came with the fix that lets such a table be refilled at all. By reading, a refill also forgets what `_erased` had listed.

**Open.** No fix has been tried. To delete every such row would also delete, through a cascade, the user's rows of live actors that were never erased. The copy would have to say whether an actor was erased since its row was written.

**Test.** `test/bugs/real/refill_keeps_an_erased_state/run.py` is expected to fail.
