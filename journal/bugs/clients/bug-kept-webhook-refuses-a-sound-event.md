# A kept webhook called a sound event invalid after a deploy

`kept_webhook_refuses_a_sound_event`.

**Who found it.** A review.

**How it showed.** A deploy moved `IDFrom` or `KeyFrom`. The next event of a Python or TypeScript `Webhook` got `invalid`, which is final, so its caller would drop it.

**The cause.** The client passed its own stale pointers off as the event's fault.

**The fix.** At `invalid` it looks them up. If they have moved, and the client has had no later call for the type, it sends the event again. After a later call that could break the order, so it says `Unavailable`. It says the same if a node of another release disputes an id or a key that the client took from the body.

**Test.** "A kept webhook calls no sound event invalid after a deploy", in `clients/python/tests/test_calls.py` and `clients/typescript/test/calls.test.ts`.

**Cost.** A busy client gets `Unavailable` for the events that are under way at such a deploy. To look the pointers up for each event would cost each a request.
