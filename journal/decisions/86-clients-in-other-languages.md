# Clients in other languages

**Problem.** A client generated from `/openapi.json` makes one request to one node. What keeps the promises is the rest:
the same id on every attempt, order, and a watch that resumes. The Go client has all that, and routing and batching too,
in some 2,000 lines. How much of it should Python and TypeScript repeat?

**One message in flight to each actor.** [Order in the client](35-order-in-the-client.md) shows that a deep chain of
`after` is wrong once an id repeats, so these clients do not use it at all. They also keep to one node until it fails
them. Sends a second to `dev`, three runs of 2 s, on a machine with 32 cores and a load average near 77:

| | One actor | 16 actors |
| --- | --- | --- |
| Python, with threads | 436, 440, 443 | 1,264, 1,303, 1,272 |
| TypeScript | 293, 322, 233 | 945, 1,039, 1,368 |

That will do for a web handler or a worker. A feed should use the Go client or `/v1/batch`.

**A caller who stops waiting.** A paused node may hold a copy of the message, and apply it after its successors.

| Option | |
| --- | --- |
| Forget it | Loses order. |
| Go on sending it in the background, as in Go | Needs a thread in Python, and keeps a Node process from exiting. |
| Name it in the next message's `Keelhaul-After` | If no copy ever arrives, the next gets 425 for ever. |
| Keep it, and have the next send to that actor settle it first | Chosen. Nothing runs between calls. |

The price is one message of memory for each actor that got `Unknown` and has had no send since. With a node stopped by
SIGSTOP, `a` timed out, `b` settled it on another node, and the history read `a, b` after the node woke. A watch on the
stopped node moved on after 4.1 s. With the keeping taken out, each client's tests fail.

**What `fetch` cannot do.**

- It takes a CA only for the whole process, which would let any node vouch for any site. So `keelhaul/node` has a
  small `fetch` of its own, on `node:https`.
- It does not say whether a failed request had left. TypeScript reports `Unknown` for a refused connection, where Python
  and Go know better.
- It resolves `.` and `..` in a path even when they are escaped, which would address something else. Those two keys are
  rejected.

**Tests.** Each client meets a scripted server for the rare answers, and a real cluster with keys whose three nodes are
killed in turn, since a test that kills only one may miss the node in use. That passed on Python 3.10, 3.11 and 3.13 and
Node.js 20, and once by hand with pauses in place of the kills.
