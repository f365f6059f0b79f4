# Should applied rows be logged?

The rows are still logged, but now [as quotes of their entry](690-rows-that-quote-their-entry.md).

## The problem

With [a log of our own](120-a-log-of-our-own.md), an event is in it twice: as a Raft entry, and as the rows that applying it gave. The second copy
is not needed, since a start could apply the entries again. Leaving it out is the textbook design, and was the plan.

## Both, measured

`KEELHAUL_TRY=unlogged` on `c414375` leaves the rows out. It is not safe against a crash, so it shows the most that could be gained. Three nodes on 24 quiet
cores with TLS, three runs each in turn:

| | Rows logged | Not logged |
| --- | --- | --- |
| Saturated, events a second | 117,200, 120,400, 123,500 | 128,300, 129,400, 129,100 |
| Its CPU an event | 184, 183, 178 µs | 169, 169, 170 |
| Bytes to the disk, an event a replica | 1,594, 1,558, 1,614 | 937, 931, 929 |
| CPU an event at 60,000 a second | 320, 332, 312 µs | 326, 322, 337 |
| p99 at 60,000 a second | 77, 140, 61 ms | 114, 61, 127 |

The prototype had said that there was nothing in it. It had its disk in memory, and was wrong by 7%.

On 12 cores, with a store that compacts and expires (`a791571`), the gain is within the noise, but for the bytes:

| | Rows logged | Not logged |
| --- | --- | --- |
| Empty, events a second | 93,800, 101,400, 91,300 | 94,200, 111,700, 108,700 |
| Full | 75,800, 78,300, 80,000 | 73,500, 86,100, 79,000 |
| Full, bytes to the disk | 1,977, 1,864, 1,970 | 1,057, 1,024, 1,054 |

## What it would cost

We worked these out, and did not build them. Each comes from a write that is durable while rows that it followed from are not.

- **A split must wait for a flush.** Otherwise the new shard votes, a crash undoes its birth, and it is born again without its vote. Half a shard would stand still for as long as a flush takes.
- **So must a forced recovery, and a replica that leaves a remnant.** Both record how far some rows have been applied.
- **A truncation must not be replayed** unless the checkpoint has the rows before it, and no logged batch may be replayed twice.
- **A node that crashed must apply a write buffer's worth again,** and a follower takes no new entries while its applier is behind.
- **Salvage loses its rows since the last flush,** and must carry as many entries instead, to be applied on tables that have holes.

## The choice

We log the rows. Leaving them out saves nearly half of the bytes, and gains 7 to 16% on a young store at saturation. It gains nothing that we could
measure on a full store or below saturation, where our targets are. Logging them keeps one rule, that a crash keeps a prefix of all writes, in place of five.

The bytes are a real price. On a disk whose bandwidth is the limit, or with large states, the other design would win, and the log as it is can carry it.
