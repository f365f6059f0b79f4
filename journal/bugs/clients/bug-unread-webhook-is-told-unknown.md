# A webhook that gave up before its body was read was told Unknown

`unread_webhook_is_told_unknown`. Fixed.

**Who found it.** A test, "every kind of repeat shares the doubt", which failed on a busy machine.

**How it showed.** A TypeScript webhook's call with a gzipped body timed out before it had left. It got `Unknown` and not `Unavailable`, and the client kept its event, to send it later. With its process paused at random for up to 30 ms, the test failed 2 runs of 6.

**The cause.** A call that gives up asks whether a waiting call may be the same event. It asked at once, and a body that is not yet unpacked may equal any.

**The fix.** It notes which calls were waiting, and compares them once its body is read. Its answer already waited for that. The other clients read a body before the call takes its place.

**Test.** "a webhook that gives up before its body is read is judged by that body", in `clients/typescript/test/calls.test.ts`. It needs no timing.

**Cost.** The first form of that note [exhausted the heap](bug-aborted-webhooks-exhaust-a-typescript-heap.md).
