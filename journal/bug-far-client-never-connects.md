# A Go client that was further away than its `AttemptTimeout` never got through

`far_client_never_connects`.

**Who found it.** A test.

**How it showed.** [A stream at round trips of 1.6 s](bug-overload-outlasts-heal.md#cost) was known to take minutes. A client whose connections had expired, and that had never had a slow answer, had no answer to one message after five minutes.

**The cause.** A dial got `AttemptTimeout`, 1.4 s by default. A request gets more only once that node has given a slow answer, which it never had time for. A longer dial alone did not help.

**The fix.** A dial gets three times as long, and one that takes longer than `AttemptTimeout` counts as a slow answer. So the distance is measured. Patience does not grow with silence, which
[would delay leaving a paused node](bug-overload-outlasts-heal.md#tried-and-dropped): that node's kernel connects at once.

**Test.** `TestBugFarClientNeverConnects`.

**Cost.** If a dial was slow for another reason, as across a cut that has just healed, that node is given up to 4.2 s until its next answers have been prompt.

**The limit.** Beyond a round trip of 4.2 s the setting must be raised. Python and TypeScript allow 2 s, and do not adapt: `fetch` does not say how long it took to connect.
