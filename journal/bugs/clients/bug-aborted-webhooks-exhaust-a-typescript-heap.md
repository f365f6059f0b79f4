# Aborting a backlog of webhooks exhausted a TypeScript heap

`aborted_webhooks_exhaust_a_typescript_heap`. Fixed.

**Who found it.** An independent tester.

**How it showed.** 10,000 calls with bytes, aborted before their bodies were read, took 1,258 MiB, and 30,000 ended the process.

**The cause.** To be [judged once its body was read](bug-unread-webhook-is-told-unknown.md), each call kept a copy of the list of all that waited.

**The fix.** A call keeps only the number of the latest arrival, and its place in a shared list of those that leave. It is compared only with events of its own name, and with plain sends.
That left 35 KB for each call, most of it in streams, so a body that is not gzipped is now read without them. 30,000 calls with a key each take some 400 MiB and 3 s.

**Test.** "a backlog of webhooks is aborted within a small heap" and "a webhook that gives up unread is judged by the calls of that moment", in `clients/typescript/test/calls.test.ts`.

**Cost.** None.
