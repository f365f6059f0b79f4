# After a deploy, a new webhook called a sound event invalid

`cached_webhook_refuses_a_sound_event`.

**Who found it.** An independent tester, before it was released.

**How it showed.** A deploy added `IDFrom`. The next `client.webhook(...).send(...)` in Python got `invalid`, so its caller dropped the event. TypeScript had the same code.

**The cause.** The fix for `send_overtakes_an_earlier_webhook` had a client keep one `Webhook` for each message, and with it the old pointers.

**The fix.** That part is undone: each `client.webhook` looks the pointers up. It asks while it waits in its type's line, so that many calls do not ask one after another. To send again after `invalid` would have let a later message go first.

**Test.** "A new webhook has the pointers of the latest deploy" and "new webhooks are looked up side by side", in `clients/python/tests/test_calls.py` and `clients/typescript/test/calls.test.ts`.

**Cost.** A program that makes a webhook for each event pays a round trip for each, and its other sends to the type wait for that.

A `Webhook` that the program itself keeps has [a fix of its own](bug-kept-webhook-refuses-a-sound-event.md).
