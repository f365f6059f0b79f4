# A failed Put became a final refusal

`failed_put_becomes_final_refusal`. Fixed.

**Who found it.** One of our testers.

**How it showed.** A handler put a bill's lines into a collection, added them up, and refused if the sum was wrong. One line could not be encoded, so the scan missed it. Acknowledged mail was refused for good, with a false reason, where it should have been parked until the fix.

**The cause.** A turn looked at the handler's error before it looked at its own failure.

**The fix.** Any effect that code has made impossible fails the turn, whatever the handler returns. That covers a `Send`, a timer and a sequel as well as a `Put`.

**Test.** `TestBugFailedPutBecomesFinalRefusal`.

**Cost.** A handler that has such a bug, and refuses for a reason of its own, now fails until it is mended.
