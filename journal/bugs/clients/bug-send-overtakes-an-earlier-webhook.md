# A send overtook an earlier webhook's message

`send_overtakes_an_earlier_webhook`.

**Who found it.** An independent tester.

**How it showed.** In TypeScript, an erasure that followed an unawaited `hook.send` was applied first, 20 times of 20. In Python another thread's send passed one that was being looked up.

**The cause.** A webhook's call joined its actor's line only after reading its body and fetching its pointers.

**The fix.** It takes a place in a line for the whole type first, and leaves that once it has joined its actor's. While that line exists, every send of the type passes through it.

**Test.** Every pair of kinds of send in `clients/typescript/test/calls.test.ts`, and every kind behind a look-up in `clients/python/tests/test_calls.py`.

**Cost.** While a webhook's pointers are fetched, at first and after an `invalid`, the client's sends to that type wait.
