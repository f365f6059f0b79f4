# A Go message that went alone failed behind a proxy that decodes paths

`lone_message_fails_behind_a_proxy`. It came of [the fix for a proxy's refusals](bug-proxy-refusal-sticks-in-a-go-client.md).

**Who found it.** One of our testers, by reading, and a test then showed it.

**How it showed.** A proxy turned one batch down. A message of that batch, whose key had a slash, then ended with `ErrUnknown` and 400, and blocked its actor's later ones for good.

**The cause.** From then on it went as a single send, whose path [such a proxy changes](bug-rewritten-path-reaches-another-actor.md), and never again in a batch, which would have passed.

**The fix.** A single send that gets 400 is tried once more in a batch of its own, and likewise whenever its line is tried again.

**Test.** `TestBugLoneMessageFailsBehindAProxy`.

**Cost.** Up to two more attempts for a message that a proxy has refused and that is invalid too. Python and TypeScript send any lone message singly, and get the 400 that says what to change at the proxy.
