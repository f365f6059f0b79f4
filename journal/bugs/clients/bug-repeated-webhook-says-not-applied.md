# A repeated webhook said "not applied" of an applied message

`repeated_webhook_says_not_applied`.

**Who found it.** An independent tester.

**How it showed.** In Python and TypeScript, a call that had got `Unknown` was repeated while the cluster was out of reach, and got `Unavailable`.

**The cause.** The error of the look-up was given as the send's.

**The fix.** A call that fails before it knows its key and id takes every text of its body for either, and says `Unknown` if such a message is unsettled. Old pointers would not do: the doubt may come from a plain send.

**Test.** Every pair of kinds of send, in `clients/python/tests/test_calls.py` and `clients/typescript/test/calls.test.ts`.

**Cost.** None.

**What is left.** Of two calls with one body that both still wait for the pointers, the first to give up says `Unavailable`, and the other may go on. Neither knows its id yet.
