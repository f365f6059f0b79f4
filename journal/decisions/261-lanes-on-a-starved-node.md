# Lanes on a starved node

The host times handlers by the clock, to keep a slow one from holding up others. A lane that waits for a processor looks just as slow. So three defences against slow handlers fired on a saturated node, and each made its events dearer.
Unless it says otherwise, a figure is of `keelhaul bench --random-ids --distribution uniform`, on three nodes that shared four cores of a busy machine with their load.

## A late batch became single turns

After 2 ms, each actor behind the running one got a goroutine, a new stack and an append of its own. A node split about 1,800 batches in 180,000 turns.

| The rest of a late batch goes to | µs an event | Beside it, as before |
| --- | --- | --- |
| Two lanes, again and again | 66, 58 | 75 |
| Two lanes, and single ones if their first job is slow too. A handler that was only lately slow splits nothing. | 62 | 68 |

The first still split 11,000 to 24,000 times, since one run of 25 ms marks a handler as slow, and each of its batches was then split at once.
The second let thousands of slow actors hold up later batches, as a test showed. So such a handler now gives up its lane's place at once, and keeps its batch.

On 32 quiet cores, with a window of 32,768 and the [couriers](260-a-courier-for-each-kind-of-mail.md) too, an event went from 117, 108 and 112 µs to 99, 97 and 97. **But the rate fell,** from 184, 177 and 188 thousand a second
to 160, 172 and 166, and the p99 was 1.4 to 1.8 s where it had been 0.6 to 1.6. A burst of 100,000 timers went from 48, 109 and 114 thousand a second to 229, 282 and 245.

## One pause made a handler costly

We looked for that tail on four cores, and found promised work waiting twelve times as long for admission as clients did. It was not mail. A handler's forecast doubles with each slow run, and one pause of the process ends many runs slowly at once.
Each later turn then queued for a core's whole round, for up to 0.9 s, although the first of them had put the forecast right.

Runs that began among quick ones now count as one. And only a round's worth of runs wait in the queue; the others look at the forecast again when their time comes.

| With a window of 32,768 | Before | After |
| --- | --- | --- |
| All the waits of one node's promised work, s | 264, 390 | 7, 7, 11 |
| Sends: p99, s | 2.1, 3.3 | 1.5, 1.7, 0.9 |
| Thousands a second | 55, 62 | 55, 59, 61 |

Other runs had a p99 of 1.6 to 2.4 s before, and 1.3 to 2.9 after, so only the first row is a sure gain. We have not repeated the run on 32 cores, and do not know whether this restores its rate.

## Warming a batch

A turn begins with four misses of the processor's cache: its actor, key, filter and state. A lane now touches those for its whole batch first, so that they overlap.
An event took 63.2, 59.6 and 61.6 µs, against 63.2 and 66.2. That is within the noise; the profile had put those misses at about 4% of all, and the new loop takes 0.7%.
