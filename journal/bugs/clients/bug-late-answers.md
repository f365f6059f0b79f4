# Under a crowd of handshakes, answers come after their time-out

`late_answers`. **It is open. Two fixes were tried, and failed.**

**How it shows.** In `test/bugs/real/late_answers.sh`, three nodes with TLS share one core. First 1,500 and then 3,000 clients connect to one of them at once, and each sends
one message with a `Keelhaul-Timeout-Ms` of 1,000. The recorder reports a violation of `deadline` if an answer comes more than a second after that. It depends on real time, so
it is marked `sometimes`. The answers are late, but none is known to be wrong.

**Likely cause.** A node accepts one connection at a time, and each waits in the admission queue for its handshake (`door.Accept` in `internal/sealed/http.go`, and
`AdmitHandshake` in the gateway). That is meant to keep a crowd from starving heartbeats and the callers that are connected. The rest of the crowd waits in the kernel's backlog.
The time-out is in a header, which the node can read only after the handshake, and it can send nothing before then either. The first request is told how long its connection
was held, but by then the time may be long past. [111](../../decisions/111-late-answers-in-a-flood.md) saw the like when nodes restarted together on two cores.

**Tried, and dropped.** Each row is one run of the first case, with three crowds of 6,000 clients in all. They ran at the same time on a busy machine, and each recorder had only one core, so some of the delay is the clients' own.

| The node | Violations of `deadline` | The latest, after its time-out | Took their turns | No answer at all |
| --- | --- | --- | --- | --- |
| As it is | 4,628 | 3.2 s | 1,474 | 3,298 |
| Closes, without a handshake, what has waited 700 ms in the kernel | 2,256 | 2.4 s | 1,445 | 3,098 |
| Does not pace handshakes | 4,242 | 3.6 s | 735 | 3,278 |

So the pacing is not the cause: without it the answers are as late, and half as many are served. Hanging up halves the count, but the recorder lets off a connection that is closed early,
and that is no answer. It would also cut off callers who allow the default of 5 s or more, whom the node cannot tell from the others.

**Why it stays.** Every answer, even a 503, takes a handshake first, and so does learning the time-out. A node can do only so many in a second, so for any time-out there is a crowd that it cannot answer.
Cheaper handshakes would only raise the size of that crowd.

**Meanwhile.** Keep connections open, and give the client a time-out of its own that includes connecting.

**Not every late answer in the audit is this bug.** In [check 166](../../decisions/166-the-rest-of-the-promises-checked-at-version-5.md), those of `contract` that had a connection at once were delayed after the node had written them.
