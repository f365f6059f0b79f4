# A proxy that closes in silence delays a far Go client's sends

`silent_proxy_delays_sends`, open. It is what [the fixes for queues at handshakes](bug-batches-queue-for-handshakes.md#the-last-two) left, and gives no wrong answer.

**How it shows.** A proxy 200 ms away closes each TLS connection after one answer that does not say so, and the client sends 200 messages a second for 30 s.
In 304 runs in virtual time the longest wait was 4.3 to 22 s, and 8 s in the median. At 4401034 one run had 3.1 s.

**Cause.** A batch that waits for a connection is handed the one that has just answered, and is lost with it. The client takes that for a failure of the node, and backs off.

**Test.** `TestBugSilentProxyDelaysSends`, expected to fail. Its waits depend on scheduling, so it is marked `sometimes`.

**Tried, and failed.** We had requests ask for their connections to be closed, for 30 s, once used connections had broken with no second answer on any in between.

| Connections are not kept | Runs | Median of the longest wait | Worst |
| --- | --- | --- | --- |
| After three such breaks | 160 | 7.3 s | 14.7 s |
| After one | 108 | 6.8 s | 13.7 s |
| Ever | 95 | 1.4 s | 1.4 s |

So most of the delay is there by the time that the client has learned. That is little gain for a rule whose mistakes would cost an overloaded node a handshake for each batch, and it was taken out.

**Not taken.** `net/http` can repeat such a request by itself. But if that repeat could not connect, the client would take the first for unsent, and might say "not applied" of a message that was.

**To avoid it,** have the proxy keep connections, or send `Connection: close`.
