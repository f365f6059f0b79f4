# A thread that outlived its turn read in other actors' names

**Found by** an independent tester: `python_late_thread_gives_actors_each_others_items`.

**How it showed.** A handler gave up on a thread that went on reading its collection. 301 of 35,661 turns of other actors saved an item that was not theirs.

**Cause.** A query took its step's number from a variable that all turns share, and a turn could be used for ever. So numbers alone would not have helped: the thread would have sent the right one.

**Fix.** A turn is bound to its frame and step when it is made. It is closed when its handler returns, which waits for a read that is under way. Any later read or effect raises. TypeScript's turns close too.

**Tests.** `test_a_turn_that_is_over_does_nothing_in_the_name_of_the_next` in `test_threads.py`, and the like in `later.test.ts`.

**Cost.** With protocol 2, Python's smallest step takes 8.5 µs for 7.3, at the best of three runs on a busy machine.
