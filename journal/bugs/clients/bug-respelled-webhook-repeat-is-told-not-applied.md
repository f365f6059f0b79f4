# A webhook's repeat in another spelling was told "not applied"

`respelled_webhook_repeat_is_told_not_applied`. Fixed.

**Who found it.** An independent tester, in TypeScript. A review then found it in Python.

**How it showed.** Two calls had one key and one id, and bodies that differed in white space. The second gave up before the first had reached its actor's line. It got `AbortError`, or `Unavailable`, and the message was applied.

**The cause.** Two calls that were not yet in an actor's line were compared by their bodies' texts. Go has no such stage: it addresses a message before it is sent.

**The fix.** They may be one message if they have one actor and id, whether the caller gave those or the pointers are known. They also may if their bodies have the same values, in any order and without zeros.
[One case is left](bug-webhook-with-other-values-is-denied-before-its-look-up.md).

**Test.** "a webhook does not deny an event that a call in another spelling may apply", in `clients/typescript/test/calls.test.ts`, and its namesake in `clients/python/tests/test_calls.py`.

**Cost.** A call that gives up beside another event with the same values in other places gets `Unknown`, and its event may be sent later.
Aborting 10,000 waiting TypeScript calls that leave key and id to their bodies takes 6 to 11 s, where it took 3.5 to 5.
