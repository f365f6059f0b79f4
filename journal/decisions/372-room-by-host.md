# Room by host, and where a refused message goes

**Problem.** Only failing shards were counted apart in the Go client's room. A host that merely took less than it was offered filled all of it in the end, and every caller then waited for that host.

| Option | Finding |
| --- | --- |
| Count a lagging host's messages as stalled, so that `Go` returns `ErrBacklog` | A prototype kept the others' median within 10 ms. But a bulk load at full speed always has one slowest host, and would get errors from a sound cluster. |
| A host may hold only as much as is still free | It halves the room of a client that has one host. |
| **Each host has a little room of its own** | Together that is half of the common room. Callers wait on their host's share, so the answers of others do not wake them. |

In `TestSlowHostDelaysOnlyItsOwnActors` the others' messages take under 10 ms while a hundred callers wait for the slow host. It was not measured on real nodes.
A program with a single caller still runs at its slowest host's pace, once the room is full. Only moving hosts can help that one.

**Refusals.** On 36 machines at the peak, 67,000 sends a second were refused, some for a forwarding node's window. A message's second retry went to another replica, whatever had failed.
After a 429 that node could only pass it on, singly, to the same busy host. It now returns to the host. We have not measured what that gains.

**Idle connections.** A token's newcomer could take a seat only from another token, so a pool of idle connections kept it out for up to two minutes.
It now takes the seat of its own token's connection that has been idle longest, if that is 2 s or more.

**Not built: one batch for each of a host's rounds.** The prototype aligned clients and nodes by one machine's clock. Across machines a client would have to learn each host's phase.
At 24 nodes and 40,000 a second, a client has 1.7 events for a host in a round of 8 ms. That would save 0.3 requests an event, or about 3% of the CPU (an estimate), and add to every wait.
