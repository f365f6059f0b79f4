# One slow failure stopped a Python or TypeScript client's sends to an actor

`slow_failure_blocks_small_clients`.

**Who found it.** One of our testers.

**How it showed.** A handler took 1.5 s and then panicked, and the client's time-out was 3 s. That send ended in `Unknown`. Every later send to the actor ended in `Unavailable`, for as long as they went on, and ran the failing handler again. Every earlier release has it.

**The cause.** The next send first settles the message in doubt, with the ordinary loop of attempts. A failure that bars the earlier copies ends the doubt, but the loop went on towards its third failure. The time ran out in that attempt, so the message was in doubt again.

**The fix.** A message whose caller has gone is dropped at the first failure that ends its doubt. The Go client always did so.

**Test.** `test_a_failure_that_ends_an_earlier_calls_doubt_is_not_retried` in Python, and the test of that name in TypeScript.

**Cost.** Such a message gets up to two attempts fewer. Its caller had been told `Unknown`.
