# A TypeScript webhook's call outlasted its signal and its time-out

`typescript_webhook_outlasts_its_signal`.

**Who found it.** An independent tester.

**How it showed.** Calls with 0.5 s ended after 30 s, behind one that was fetching the pointers.

**The cause.** They waited on a chain of promises, which nothing ended.

**The fix.** They wait [in a line](bug-send-overtakes-an-earlier-webhook.md), as sends do. The table of all calls also showed that a watch's start passed over its time-out, in Python too. It heeds that now.

**Test.** "Every call ends at its own time-out or signal", in `clients/typescript/test/calls.test.ts`, and its like in `clients/python/tests/test_calls.py`.

**Cost.** None.
