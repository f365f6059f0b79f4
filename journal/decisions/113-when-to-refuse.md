# When to refuse

## The problem

A request that a node cannot serve should get its 429 promptly. Ours got it after waiting 500 ms in the [admission queue](104-one-admission-queue.md).
We had reasoned that a quicker refusal would only bring the caller back sooner, and had never tried it.

## Both designs

The rival (238ad62) refuses on arrival if the request would probably wait for more than 250 ms. It needs no estimate of the machine's speed.
The request at the head of the list has passed so many places in so much time, and a newcomer will move at the same pace.

`keelhaul drill flood ROUTE`, three nodes with a core each, TLS on, three runs of each design in turn. Four floods shared one machine and its disk.
Callers honour `Retry-After`, unless the row says otherwise.

| Flood | Held: rate kept, % | median 429, ms | Refused on arrival: rate kept, % | median 429, ms |
| --- | --- | --- | --- | --- |
| Batches | 102, 64, 103 | 509 to 514 | 75, 70, 79 | 3 to 5 |
| Batches, never retried | 95, 91, 76 | 507 to 509 | 89, 98, 100 | 3 to 4 |
| Batches that leave mail and timers | 77 to 110, in six runs | 507 to 509 | 102, 92, 97 | 3 |
| Single sends | 84, 87, 107 | 49 to 144 | **66, 69, 77** | 67 to 91 |
| Single sends, never retried | 82, 97, 96 | 66 to 208 | **61, 59, 63** | 32 to 38 |
| Single reads | 57, 81, 73 | few were refused | 67, 64, 72 | 63 to 236 |

**Neither design is better for everything.** A batch is refused for a small part of what it would cost, so a prompt refusal is nearly free.
The first row may say otherwise, but there the rate kept mostly follows the saturation that happened to be measured before it, which ranged from 18,000 to 27,000.

A single send is different. Its caller has a limited number of connections, and a request that is held occupies one. A prompt refusal frees it for the next request:
the nodes refused 5,000 to 16,000 a second, where they had refused at most 800, and lost about a third of their rate to that.

## What we kept

Large requests, from 8 KiB, are refused on arrival. Small ones are held, for at most 500 ms. Requests from other nodes are held too, for the same reason as small ones: a window
is a limited number of connections.

So a flood of single requests does not get the prompt 429 that we wanted. With the rate that it would cost, we prefer the rate.

## The weight of promised work

The same runs tried `promisedWeight` 1 in place of 3, under the flood that leaves mail. The p99 from a fee to its charge went from 143-331 ms to 733-3,866 ms. It stays.
