# A webhook said Unavailable while an equal call applied the event

`equal_webhook_says_not_applied`.

**Who found it.** A review.

**How it showed.** Two calls with one body waited for the pointers. The first to give up said `Unavailable`. So did a plain send of that event.

**The cause.** Repeats were known only by actor and id, which a webhook lacks until it has the pointers.

**The fix.** A call that gives up in its type's line is compared with the others there: two webhooks by their bodies, and a send by whether a body has its key and id. `Unknown` must name an id, so it names a stand-in. A repeat may give that, and it counts only if the message takes none from its body.

**Test.** "A webhook does not deny an event that an equal call may apply", in `clients/python/tests/test_calls.py` and `clients/typescript/test/calls.test.ts`.

**Cost.** Equal bodies that were meant as two messages get `Unknown` too.
