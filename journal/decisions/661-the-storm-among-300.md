# The storm among 300 nodes

## The question, written beforehand

The brief names a failure that shows only at scale: a node that hosts 7,000 active actors dies, and they all wake at once elsewhere. [Our one try on this engine](596-the-first-target-on-this-engine.md) was void, since its victim hosted nothing.
How long do those actors wait, what do the others notice, and is any sound node taken for dead, also while the victim's replicas are rebuilt?

On 32 cores, 300 processes are saturated by 6,000 events a second, so one machine would only measure its own lack of cores. We use the layout of 596, which is the least with slack at 80,000 a second:
60 machines of five cores, four for the load and one that observes. Three victims die in turn, so that one that has shed its shards does not void the run.

## The answer

This is fcbf6ab3, with TLS, 4,096 shards and no setting but `--memory 1GiB`. 40 million actors were stored, and the load stayed at 80,000 events a second. Each victim was killed, all its 7,000 actors got an event in that instant, and it stayed dead for 90 s.
**No answer was wrong,** among 40.8 million events and in the three drills' histories.

| | First | Second | Third | Aim |
| --- | --- | --- | --- | --- |
| Shards that the victim hosted, a second before; 14 is even | 14 | 11 | 15 | |
| The longest wait of a displaced actor, s | 0.51 | 0.25 | 0.65 | 0.5, **missed** twice; the drill's limit is 5 |
| The others' p99, ms: before | 44 | 40 | 36 | |
| In the first 10 s | 33 | 38 | 42 | 50 |
| From the kill to the end | 38 | 38 | 38 | 50 |
| Sound nodes taken for dead, and lapses of their leases | 0 | 0 | 0 | 0 |
| Its 41 replicas were rebuilt after, s; a minute of that is grace | 66 | 65 | 66 | |
| The longest wait as it took its share back, s | 0.19 | 0.23 | 0.23 | |

**The storm does not spread.** Nothing is replayed, the 7,000 wake on a dozen nodes, and the others cannot tell it from any other second. No send of the load waited over 0.61 s in the eight minutes.
We did not trace why two volleys took over half a second.

The load's own p99 was 76 ms in the median second, and [47 in the last run](596-the-first-target-on-this-engine.md). Those were other machines, and here one of the four loads was slow: its p50 was 28 ms, and the others' 16 to 17.
The drill's own sends had 36 to 44 ms, against 32 to 34 then. **So the aim of 25 ms is still missed, and we cannot say whether it has moved.**
Other tenants took 4% of the median machine's time, and 44% of the worst's. A bare replicated sync had a p99 of 3.6 ms on the median one. No node had more than 754 MiB resident.

The cluster was held for 15 minutes, or 82 core-hours.
