# Waiting repeats of a large body starve other tokens

`waiting_repeats_starve_other_tokens`. **Fixed.** It broke P84, and was new at cluster version 10. Nothing is lost.

**Who found it.** One of our testers, who attacked [the fix for tiny repeats](bug-tiny-repeats-starve-other-tokens.md) with three times as many.

**How it shows.** A token has 600 small messages wait at each of 150 actors, under the id that a body of 1 MB then takes. Another token's median wait went from 3 ms to between 0.2 and 1 s, on nodes with one processor.

**The cause.** By reading: each copy reads and hashes the first body before their lengths are compared. They are past admission, and the charge falls on the whole round, not on their token.

**The fix.** A receipt now has its message's digest, so such a repeat gets its 409 with no read of the first body. The script held before we changed anything, with a median of 3 ms.
A repeat still reads a large body if the digests cannot decide, or is sent a large reply. It now waits for that cost under its own token (`Queue.Repay`).

**What is left.** In one run the other token's p99 was 225 ms. We take that for the 150 bodies of a megabyte, each of which has its node's one processor to itself while it is decoded.

**Test.** `TestRepeatsThatArePastTheQueueTakeNoOtherTokensTime`. [The tester's script](../../../test/record/waiting_repeats/run.py) keeps its limits, and is part of `make promises`.
