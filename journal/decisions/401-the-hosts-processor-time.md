# The host's processor time, and the collector

The aim was 70 µs an event in `make bench`, from 105, and 100,000 events a second on one actor. **Both are missed.**

Unless said otherwise, runs are on a separate machine of 32 cores, with three nodes, random ids and every answer checked. None had a wrong one.

## The collector

Most of the slowest sends met a collection, and two thirds of the marking was the 32,768 idle actors that a host kept unpacked.

| Unpacked actors; `GOGC` | p99, ms, at 90,000 a second on 4 cores a node, 2M keys | Collections | Resident, GB | Saturated, 100,000 keys: thousands a second; µs; p99, ms |
| --- | --- | --- | --- | --- |
| 32,768; 100 (before) | 90, 103 | 54 | 0.6 | 201; 107; 112 |
| 4,096; 100 | 51, 69, 128 | 54 | 0.7 | |
| 32,768; 400 | | | | 221; 96; 95 |
| **4,096; 400** | 58, 89 | 13 | 1.8 to 2.0 | 220; 101; 76 |
| That, and a least quantum of 48 a core | 50, 77, 151 | 12 | 2.0 | |

The saturated runs are one each. The first round was robbed by its host: it gave the 128 and the 151, and in the two bold and "before" runs beside them p99 was 3 s. Those two are left out above.

So fewer unpacked actors shorten the tail, and rarer collections save about a tenth of the time at saturation. **The price is memory:** a busy node is three times as large, up to its `--memory`, which the kernel's cache would otherwise have had.
Packing also costs 5 µs where all the keys used to fit unpacked. The higher least quantum showed nothing, and was dropped.

## Smaller things

| Change | Gain |
| --- | --- |
| The fingerprint, the identity and a bar's name keep their bytes on the stack. | They were a fifth of all allocated objects. In time it is below the noise. With Parcelwise's PGO profile, `sha256.Sum256` itself still allocates: 3.7 objects a turn. |
| A turn no longer takes Raft's lock, to ask for its shard's descriptor. | 0.13% of the time on 36 machines. It was one of the places where lanes were found blocked. |
| [An actor's list of timers is packed with it.](402-bursts-of-timers.md) | See there. |
| A lane prefetches its batch's cold heads. | 4%, 4% and 13% more events, in three pairs on four shared cores, with half of the events cold and the runs dropped from the kernel's cache. |

A prefetch repeats most of a read's work, and on 36 machines nearly all heads were in the kernel's cache. So it is on only while more than one read in 32 takes over 60 µs.
The filters of receipts are not prefetched. That needs old, busy and cold actors, which no benchmark has yet.

With all of these, and other changes of the same day to the client and the store, the saturated run took 106 to 110 µs at 194 to 206 thousand a second. That was on another machine
than the table's, with no run of the old code beside it, so **no gain in `make bench` is shown.** One actor took 36 and 40 thousand a second, on four cores a node.

## What failed

- **No PGO.** Its inlining sends a hash's state to the heap. Without it three saturated runs took 1 to 6% less, but one actor was slower in three of four. The profile stays.
- **Convoys.** A client's batch of 11 sends starts about as many lanes, each on its own goroutine. We expected a tenth from running them on one. With no alarm at all, which is the bound,
  72 shards at 40,000 a second went from 169, 160 and 160 µs to 167, 158 and 155, and p99.9 was worse in two of three. The code is in the history.
- **Replicas' reads of heads** were to give 1.4 µs. In the profile of 36 machines they are under 0.05%. There was nothing to remove.
- **Pooled jobs** were not built. A job is 5% of the allocated bytes, and 0.3% of the time.

## What is in the way

The profile is flat. Of 131 µs on 36 machines the lanes had 37%:

| Part | % of all | Why it stays |
| --- | --- | --- |
| The handler, with its codecs | 6.7 | |
| Finding that a busy actor's id is new | 5.2 | Misses of the processor's cache, in the memtable and in each run's filter. |
| Activation | 5.1 | The same, and a block read and decompressed for each head. |
| Timers' reads | 4.9, and 2.3 in the scan | The scan opens an iterator of Pebble for each slice, mostly for one timer. |
| The rest of a turn | 13 | No function has over 0.9. |

If the lanes cost nothing beyond the handler, `make bench` would just reach 70. So it takes flat actors and the store's appended history together.

**One actor** is bound by its lane: its sends spent 12 of their 17 ms in the mailbox. A turn took about 16 µs there, on four shared cores, of which the handler had a quarter.
100,000 a second leaves 10. The lane would have to hand the making of rows, and the proposal, to a second goroutine.

**The line for reads is a convoy.** At most 32 reads are under way, in order of arrival. When an applier loses its processor with a lock of the memtable, 32 lanes wait for that lock and all others for them.
Batches then split into a goroutine for each actor. On starved cores, 40 samples of one node found 4,957 lanes in that line, and 158 at the lock.
Letting a running lane pass the line would end it, but could starve a read of a slow device. We did not try it.
