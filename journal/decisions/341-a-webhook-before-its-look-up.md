# What a webhook may say before its look-up

**The problem.** A Python or TypeScript webhook asks a node where bodies have their ids and keys. A call that gives up before the answer must be told `Unknown` if another waiting call is the same event. The clients compared the bodies' values, and so told a repeat with another count of attempts "not applied".

| Option | Result |
| --- | --- |
| Look up in `client.webhook`, as Go does | Deletes most code, but blocks in Python and needs `await` in TypeScript. Every program would have to change. Not built. |
| Fail all waiting calls when one gives up | True, but one impatient caller would end the others. Not built. |
| Always `Unknown` while any other call of the type waits | True, but every such message is kept to hold its place, plain sends included. Not built. |
| **`Unknown` if any pointers could make the two one event** | True, and it is the rule that already compared a webhook with a plain send. |

A key and an id are texts of the body. So two bodies with no text in common are two events, and nothing more can be known. The comparison of values and its list of zeros are deleted. Only a webhook's first call asks ahead of its turn, and those behind it use its answer.

We expected to delete the stand-in ids too. They stay, since `Unknown` must name an id before the real one is known.

**Cost.** During an outage, a webhook that has never had an answer says `Unknown` for most calls that overlap, where it said `Unavailable`. Each such event is kept, and goes before its actor's next message.
