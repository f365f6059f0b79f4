# A proxy that closed in silence delayed a far Go client's sends

`silent_proxy_delays_sends`. It is what [the fixes for queues at handshakes](bug-batches-queue-for-handshakes.md#the-last-two) left, and gave no wrong answer.

**Who found it.** A test.

**How it showed.** A proxy 200 ms away closed each TLS connection after one answer that did not say so, and the client sent 200 messages a second for 30 s.
In 304 runs in virtual time the longest wait was 4.3 to 22 s, and 8 s in the median.

**The cause.** A batch that waited for a connection was handed the one that had just answered, and was lost with it. The client took that for a failure of the node, and backed off. Its retry could meet the same.

**The fix.** The break of a connection that has carried an earlier request no longer counts against the node or the shard. Its messages are in doubt as before, and go again at once, on a connection of their own (`errStale` in `client/dial.go`).
Only if that fails is the node blamed. In 100 runs the longest wait was 1.8 to 2.8 s.

**Test.** `TestBugSilentProxyDelaysSends`.

**Cost.** A handshake for each such retry, two at a time for each host. A node that has died is known for dead one refused connection later. A client with a `Transport` of its caller's is as it was.

**Tried before, and failed.** To learn that connections are not kept, and then ask for each to be closed. Most of the delay was there by the time that the client had learned.

**Not taken.** `net/http` can repeat such a request by itself. But if that repeat could not connect, the client would take the first for unsent, and might say "not applied" of a message that was.
