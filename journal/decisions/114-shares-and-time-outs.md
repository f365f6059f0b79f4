# Shares and time-outs on a slow machine

Three things were wrong with how a starved node treated the callers that had done nothing to overload it. We found them in the records of the [runs at full size](112-the-campaign-after-hostile-work-and-overload.md).

## A caller's share depended on its route

After a heal, the slowest machine's shards took 22 s to answer a Go client that had only a few messages for each. We had suspected that handlers, which are [timed by the clock](111-late-answers-in-a-flood.md),
were charged too much there. The nodes' metrics did not support that. A node on that machine got a quarter of a core and ran about 30 rounds a second, at the least quantum of 16. It was never idle, and started at most some 500 tasks a second.

The queue shared those equally among flows, and a flow was a token and the node by which it came in. The load came through 300 nodes. So by our reckoning the client had one share in 301, under two tasks a second.

Now callers share equally, and a caller's flows share its part. That is one multiplication in the fair queue. In the transcript `callers.txt` the direct caller gets 1,800 of 3,840 tasks.

## A request with no time left was taken for overload

A task whose own deadline passed in the queue was refused with 429, and made `status` call the node overloaded for three seconds. An idle node did that to any request with a time-out of a millisecond,
and to a sound one that had spent half of its time waiting for the node to open its disk. Now only a long wait shows overload. Without one, such a request gets 503, and a gateway allows half of the time that is left, not half of all.

## The wait for a handshake was not counted

A caller counts `Keelhaul-Timeout-Ms` from when it dials. A node counted from when it had read the request. In between lies the wait for a TLS handshake, which a starved node paces, and which took up to 1.7 s.

| Option | |
| --- | --- |
| Accept at once, and time the wait ourselves | [Tried before](104-one-admission-queue.md#handshakes), and it halved the rate under a flood. |
| Count from the connection's arrival | A pool may dial long before it sends, and a distant caller's round trips are not our doing. Not built. |
| Ask the kernel how long the connection had waited, and take that off its first request | Chosen. One system call for each connection, on Linux only. |

The request always keeps 500 ms. Otherwise, once the wait had passed the time-out, a flood of callers that connect for each request would get handshakes and nothing else.
So an answer can still be late, if the handshake alone took nearly all of the time.

Only unit tests show this at work. No run has compared a starved cluster with and without it, and the one late answer that we timed afterwards [was not the handshake's](148-two-misses-of-time.md).
The same holds for the shares above: a transcript shows them, but no run at full size has had that change alone.
