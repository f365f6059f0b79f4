# Waiting repeats of a large body starve other tokens

`waiting_repeats_starve_other_tokens`. **Open.** It breaks P84, and is new at cluster version 10. Nothing is lost.

**Who found it.** One of our testers, who attacked [the fix for tiny repeats](bug-tiny-repeats-starve-other-tokens.md) with three times as many.

**How it shows.** A token has 600 small messages wait at each of 150 actors, under the id that a body of 1 MB then takes. Another token's median wait went from 3 ms to between 0.2 and 1 s, on nodes with one processor.

**The cause.** By reading: each copy reads and hashes the first body before their lengths are compared. They are past admission, and the charge falls on the whole round, not on their token.

**What is left to try.** Have such a job wait in its caller's flow. [The comparison](bug-upgraded-client-gets-409.md) stays, since without it an ordinary deploy gets wrong answers.

**Test.** [The tester's script](../test/bugs/real/waiting_repeats_starve_other_tokens/run.py), which is expected to fail, and depends on real time.
