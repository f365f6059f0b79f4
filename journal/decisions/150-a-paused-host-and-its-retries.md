# A paused host, and retries that each wait for it

## The problem

The drills ran once at `0db6c63`, as 300 processes on one machine with TLS. `storm`, `split`, `split-directory`, `join`, `drain`, `rolling`, `grow` and `hot` met every limit.
**`pause` did not.** Of the 7,000 messages that it sends to a host as it is paused, the last was answered after 5.24 s. The aim is 5 s, and the promise 15.

The shards had new hosts within about 2 s, and single sends were all answered within 2.7. So we looked at the client. The runs below are diagnosis, and do not cancel the miss.

| Longest wait, s | |
| --- | --- |
| The same code again | 3.7, 3.6, 3.7, 3.3 |
| With the four habits that the client had lost (`0a79136`), our first suspect | 3.4, 3.7, 2.7 |
| Nodes of `d9f558c` | 3.7, 3.4, 3.7 |
| Nodes of `d9d029f` | 3.2, 3.2, 3.7 |

## The cause

It is not new. A log of the client's requests shows steps of 0.9 s. The client gives the paused host up after 1.4 s, and retries a batch through a replica of its first message's shard.
But the batch holds messages for other shards too, and that node passes those on to the paused host. It would give up on a silent peer after 1.2 s, which is longer than the request has left. So it waits to the end, and answers 503.
The next retry goes through another node, which starts afresh. Two such steps are usual. 5.24 s would be four, but we have no such log of that run.

## Not mended

A node could remember that a peer is silent on any of its connections, and look for a new host at once. Or the client could retry each shard's messages through a replica of that shard. Neither has been built.
