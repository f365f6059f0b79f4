# A Go client that was further away than its `AttemptTimeout` never got through

`far_client_never_connects`.

**Who found it.** A test.

**How it showed.** [A stream at round trips of 1.6 s](bug-overload-outlasts-heal.md#cost) was known to take minutes. A client whose connections had expired, and that had never had a slow answer, had no answer to one message after five minutes.

**The cause.** A dial got `AttemptTimeout`, 1.4 s by default. A request gets more only once that node has given a slow answer, which it never had time for. A longer dial alone did not help.

**The fix.** A dial gets three times as long, and one that takes longer than `AttemptTimeout` counts as a slow answer. So the distance is measured. Patience does not grow with silence, which
[would delay leaving a paused node](bug-overload-outlasts-heal.md#tried-and-dropped): that node's kernel connects at once.

**Test.** `TestBugFarClientNeverConnects`.

**Cost.** If a dial was slow for another reason, as across a cut that has just healed, that node is given up to 4.2 s until its next answers have been prompt.

**The limit.** Beyond a round trip of 4.2 s the setting must be raised.

## Python and TypeScript

They allowed 2 s, and did not adapt, so beyond that round trip every call failed.

**The fix.** When an attempt ends in silence, the client leaves the node as before, and also sends it one small request that may take 15 s. The time of that answer is the node's distance, which later attempts get on top of theirs,
within their call's time-out. TypeScript adds it three times, since `fetch` does not report its handshakes. Any quicker answer lowers it, as after a pause. At first each node had its own, but [now all share one](bug-python-keeps-to-a-slow-node.md).

With TLS and a round trip of 3 s, a first send now takes 16 to 22 s.

**Tests.** "a far node gets more time", in both.

**Cost.** One more request to a silent node, at a time. A watch without a position that is a far client's very first call can still fail, as it is not retried.
