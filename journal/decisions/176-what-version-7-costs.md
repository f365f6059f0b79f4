# 176. What version 7 costs

Each bug's entry has the cost of its own fix. This one compares the whole with `379c13b`, the last commit of version 6.

**Speed.** `make bench` on 12 cores of an otherwise idle machine, the two commits in turn, three runs each. Medians, with ranges.

| | `379c13b` | `383050d` |
| --- | --- | --- |
| Events a second at saturation, thousands | 77.6 (73.5-81.1) | 74.6 (70.0-77.2) |
| CPU an event at saturation, µs | 132 (128-139) | 141 (136-148) |

That is about 4% less. Each of the three pairs was slower, but the ranges overlap. After the rest of the fixes, four runs each on a noisier machine:

| | `379c13b` | `3068029` |
| --- | --- | --- |
| Events a second at saturation, thousands | 65.1 (63.7-74.7) | 63.0 (52.3-67.0) |
| CPU an event at saturation, µs | 154 (138-157) | 163 (156-184) |

The medians are 3% apart, but the pairs ranged from 1% faster to 18% slower, and the quietest was 10% slower. So the cost may be as much as a tenth.

**A failover** waits for [one more sync](../bugs/replication/bug-leader-elected-twice-in-one-term.md). With syncs of 10 ms it took 122 ms against 112, and with syncs of 400 ms 1.4 s against 0.9.

**The bytes that a turn stores.** Each value has [a stamp](stamps-on-stored-values.md) of 11 to 128 bytes, which takes about 1 µs. A timer or a piece of mail carries [a scope](../bugs/calls/bug-timer-name-pays-twice.md) of about 22 bytes while it waits.
For the actor's life, each piece of mail leaves [one or two more rows](../bugs/mail/bug-recovery-repeats-mail-of-named-timer.md) of about 50 bytes and the address, and each call one of about 25.

## Version 8

At saturation `349e2e3` took 63,800 events a second (60,100-73,900) against 65,800 (57,900-72,500) at `5666dae`, in four runs each. That is within the noise.

**The split of 300 processes** into 170 and 130 is no slower than at `379c13b`, although nodes now look for ways round a cut. `keelhaul drill split` on 32 otherwise idle cores, the two commits in turn, three runs each.
All twelve runs kept the promise of 15 s, and every history held.

| Seconds until every shard has served after the heal | `379c13b` | `349e2e3` |
| --- | --- | --- |
| 500 sends a second | 2.7, 3.0, 5.4 | 2.8, 4.1, 4.6 |
| 2,000 sends a second, cut for 24 s | 3.5, 5.3, 10.2 | 3.7, 5.2, 5.4 |

So we did not find the 9 to 28 s that a tester saw at `379c13b`, whose load was its own and whose machine was shared. Sharing matters. On cores that builds and tests used too, at a load average of 200 to 480,
`349e2e3` took **22 s**, and **60 s** with the directory on the smaller side. In that last run the actors had not come to rest 30 s after the end, so its fees and journals could not be checked. Both fit [`overload_outlasts_heal`](../bugs/clients/bug-overload-outlasts-heal.md).
There the pause and the storm kept their promises and histories, and missed targets for speed.

## Version 9, and the whole

At saturation on 12 cores `94ff072` took 66,700 events a second (59,400-76,300) against 69,200 (65,800-84,900) at `379c13b`, in four runs each. The medians are 4% apart, and every pair was slower, by 2 to 10%.

## Version 10

Likewise `3d662db` took 76,400 events a second (59,400-79,200) against 81,000 (70,200-97,000) at `379c13b`. The medians are 6% apart, but the pairs ranged from 13% faster to 30% slower, so the machine's noise is larger than the cost.
Parcelwise's states take up to a microsecond longer to save than at version 9. Binary states take [up to twice as long](../bugs/values/bug-old-host-erases-a-times-offset.md), and [unions](../bugs/values/bug-json-union-escapes-its-stamp.md) up to twice as long to load.
