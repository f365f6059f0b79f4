# Not asking the store

## The problem

In the first profile of a saturated node, 30% of the time was in Pebble's `Get`, nearly
all of it walking the skip lists of write buffers. We had expected Raft, JSON or system
calls. Two reads made up most of it, and both almost always confirm what could have been known:

- Each replica read an actor's head to check the position of every turn.
- The host looked for every send's id, and for its `after`, and found nothing.

## What we did

**Tips.** A replica remembers position and activation for its recent actors, in a map
without pointers. It can only repeat what the store would say, so replicas stay equal.

**Names.** An actor's head holds two bytes of hash for each row that the actor has put,
up to 128. A hash that is absent is a certain "no". This matters more at full size than in
any benchmark: a week of ids needs about 600 MB of Bloom filters a node, which do not fit
in a 1 GiB node, so every new id would have cost reads from the disk.

| `keelhaul bench --distribution uniform`, 12 cores of a busy machine, one run each | Rate | CPU an event | In `Get` |
| --- | --- | --- | --- |
| Baseline | 66,400/s | 174 µs | 30% |
| Tips and names | 81,000/s | 140 µs | 4% |
| And no commit-only appends, earlier truncation, fewer compactions | 91,900/s | 126 µs | |

## What we left

An actor with more than 128 rows has no names, and asks the store. Under Zipf keys such actors
get much of the traffic, and `Get` is back at 7%. A larger filter kept in the activation
would help only an actor that has been in memory since its birth: a benchmark's, not a user's. That proved wrong: see [89](89-a-full-store.md).

## A mistake

The first version took "position 0" to mean "has no rows". Parking, built at the same time,
writes rows without a turn. It is now "has never been written".
