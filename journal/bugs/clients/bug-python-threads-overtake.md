# Python threads overtook each other on the way to one actor

`python_threads_overtake`. A message that was sent 0.3 s after another was applied before it, where the README promises the order of sending.

**Cause.** An actor's line was a `threading.Lock`, which a thread that comes late can take before those that wait.

**Fix.** The line is a queue of its callers. The first has it, and wakes the next when it leaves. One whose time runs out gives up its place.

**Test.** `test_threads_take_their_turns_in_the_order_of_their_calls`.

**Cost.** A condition variable for each send, not measured.

**Attacked.** The [run behind a faulty proxy](bug-proxy-timeout-is-not-applied.md), with 24 threads and interruptions at random, found no wrong answer and no line that stuck. Each thread had its own actor.
