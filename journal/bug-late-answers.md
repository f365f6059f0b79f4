# Under a crowd of handshakes, answers come after their time-out

`late_answers`. **It is open, and no fix has been tried yet.** The cause below comes from reading the code, and not from a measurement.

**How it shows.** In `test/bugs/real/late_answers.sh`, three nodes with TLS share one core. First 1,500 and then 3,000 clients connect to one of them at once, and each sends
one message with a `Keelhaul-Timeout-Ms` of 1,000. The recorder reports a violation of `deadline` if an answer comes more than a second after that. It depends on real time, so
it is marked `sometimes`. The answers are late, but none is known to be wrong.

**Likely cause.** A node accepts one connection at a time, and each waits in the admission queue for its handshake (`door.Accept` in `internal/sealed/http.go`, and
`AdmitHandshake` in the gateway). That is meant to keep a crowd from starving heartbeats and the callers that are connected. The rest of the crowd waits in the kernel's backlog.
The time-out is in a header, which the node can read only after the handshake, and it can send nothing before then either. The first request is told how long its connection
was held, but by then the time may be long past. [111](111-late-answers-in-a-flood.md) saw the like when nodes restarted together on two cores.

**What might be tried.** A node could close, without a handshake, connections that have waited too long, so that their clients turn to another node. But it does not know
their time-outs, a closed connection is no answer either, and clients that connect again would add to the crowd. Cheaper handshakes would only raise the size of crowd that it takes.

**Meanwhile.** Keep connections open, and give the client a time-out of its own that includes connecting.
