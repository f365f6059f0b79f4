# The Go client said "unknown", dropped the message, and let the next one pass

`unknown_message_is_dropped_and_overtaken`.

**Who found it.** An independent tester.

**How it showed.** A caller got `ErrUnknown` for `held`, sent `released`, and repeated `held`. The actor had them in the other order.

**The cause.** A call whose context ends in flight is told `ErrUnknown`. If that attempt then failed for certain, by a refused dial or a 429, the call left its line with nobody to tell.
A repeat that never left was told the same, and dropped likewise.

**The fix.** Once a caller has left with `ErrUnknown`, the first call of that message is kept in line until the cluster has judged the message. A 401 is no such judgement.

We did not simply count it as in doubt. An invalid or early message would then block its actor whenever its caller left in flight.

**Test.** `TestMessageKeepsItsPlaceOnceItsCallerIsToldUnknown` and `TestMessageKeepsItsPlaceOnceItsRepeatIsToldUnknown`. Python and TypeScript had the second case, and have its test.

**Cost.** Such a message keeps its room in the client until it is settled. The call that a repeat has joined may now be told `ErrUnknown` too.

**What is left.** Python and TypeScript keep one unsettled message for each actor. If every call of a message gives up behind another message, before any attempt, it is dropped, though its repeats are told `Unknown`.
