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

**A failover** waits for [one more sync](bug-leader-elected-twice-in-one-term.md). With syncs of 10 ms it took 122 ms against 112, and with syncs of 400 ms 1.4 s against 0.9.

**The bytes that a turn stores.** Each value has [a stamp](stamps-on-stored-values.md) of 11 to 128 bytes, which takes about 1 µs. A timer or a piece of mail carries [a scope](bug-timer-name-pays-twice.md) of about 22 bytes while it waits.
For the actor's life, each piece of mail leaves [one or two more rows](bug-recovery-repeats-mail-of-named-timer.md) of about 50 bytes and the address, and each call one of about 25.
