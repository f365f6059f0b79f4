# Two ways in which a client slowed itself

Both came up while [measuring the new clients](139-python-and-typescript-find-the-host.md), on the same busy machine.

## Python: a queue for a lock

Kept to one core, the first version (`33cd14c`) sent about twice as much as the old client, and we nearly stopped there. Free to use all cores, as a
real program is, it sent **less**: 743, 879 and 1,548 a second against 1,255, 1,544 and 1,132. It cost the cluster as much as before in two of the runs, so its batches were tiny.

Every send took the routes' lock three times. As we read it, a thread that is handed a lock holds it while it waits for the GIL, so the running
thread queues for it too, and the queue never drains. Sends then reach the batcher one by one.

| 256 threads, four runs, all variants at once | Sends a second | The cluster's CPU a send, µs |
| --- | --- | --- |
| The old client | 877, 696, 765, 821 | 1,540, 1,583, 1,466, 1,371 |
| Routes without a lock | 1,047, 1,239, 785, 1,131 | 938, 835, 1,104, 879 |
| **And the actors' lines under 64 locks, not one** | 1,492, 935, 1,374, 1,365 | 678, 1,019, 689, 655 |

We also suspected the random id, since `os.urandom` lets go of the GIL, and the `Event` that a batch's senders wait for. Two runs without each showed no clear gain, so both stay.
One core is still two to five times as fast as many, which we put down to handing the GIL between cores.

## Node.js: handshakes

At only 500 sends a second, the old TypeScript client failed in two runs of three, with sends that got no answer in 30 s. Node's `Agent` opens a connection for each
request that finds none free. A handshake costs the process more than a request does, so once it is behind it falls further behind, and
the window lets it, since the nodes report no queue. Batches ended that for sends, but not for reads. At 1,000 reads a second:

| | Connections in use, at most | |
| --- | --- | --- |
| As it was | 6,618 and 6,397 | Had not finished 8 s of load after 22 s. |
| One TLS context for all connections, our first guess | 6,193 | The same. |
| `maxSockets` of 32 | 160 | Caught up within 3 s. But 32 watches would shut out all else, and behind a load balancer so would one dead host. |
| **Eight handshakes at a time** | 346 | Caught up within 4 s, in the one run. |

A handshake stops counting after 200 ms, so that those to a far or paused node keep no others out. This is in `trusting`. Node's built-in `fetch` has a
pool of its own, which we did not measure.
