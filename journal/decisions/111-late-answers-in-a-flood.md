# Late answers in a flood

The audit's plan `flood` found answers up to 1.9 s past their time-out while a peer was paused. On two cores it found thousands, probes that waited
up to 45 s, and 500 for a sound handler. Three in four of its sends compute for 5 ms. The flood drill's handlers are cheap, so it saw none of this.

## Where the time went

We guessed at connections that wait for the paced accept. They do wait, but only since a round accepts one and rounds were long: requests on open
connections were late too. Long rounds, logged with their goroutines, showed the cause. Single rounds took up to 0.8 s, with the quantum near its most.

1. **Every small send cost 1.** A round that was sized for cheap work let out 512 runs of 5 ms. The quantum falls by only an eighth a round.
2. **The runs waited for a place** ([105](105-keeping-within-memory.md)), of which a small node has very few. So the queue saw idle processors, and let out more.
   After 250 ms the handler counted as slow, and all of them ran at once.
3. **They gather behind reads of the disk and behind locks too**, with the same effect.

So each handler now has a cost, from the time that its runs take. It is added to a request's. A handler that always takes over a millisecond needs no place
if it writes little, and each of its runs waits in the queue once more, just before it begins. That covers timers and mail as well.

The clock overstates a run on a starved machine, so the cost follows a fall at once and at most doubles with a run. It is never more than a core's round,
since the handler may only have been waiting. We did not lower `minQuantum`, which would slow cheap work on noisy machines.

`bin/audit -seed 7 flood` on eight cores (ten for the first row) and `-seed 5` on two, once each, on a busy machine. Late is over a second past the time-out.

| | Eight cores: late | worst, ms | Two cores: late | worst, ms | longest probe, s |
| --- | --- | --- | --- | --- | --- |
| Before | 2 | 1,040 | 8,416 | 2,596 | 21.3 |
| A cost for each handler | 0 | 873 | 131 | 1,660 | 5.3 |
| and no place | 0 | 245 | 684 | 2,684 | 9.0 |
| and a wait before the run | 0 | 124 | 0 | 966 | 4.5 |
| The same, merged with other work | 0 | 554 | 2 | 1,535 | 4.1 |

Both runs of the fourth row failed another check: 13 and 14 sends got 503 after the flood. That was in the same two seconds in both clusters,
which shared a disk, and the audit timed a sync of 0.7 to 0.8 s then. In three pairs of `keelhaul drill flood batch` the difference was within the noise.

## Successors of a refused message

A host holds a message until its predecessor comes, and so a batch with both was answered only at its time-out. Now, if the gateway has the predecessor's 429
before it hands on the successor, as it has when a window is full, the successor gets the same. If the 429 comes later, the successor is at the host and may yet
be applied. The only true answer would be 503, for which clients doubt their routes, so that one still waits.

## What is left

- **`flood` still fails on two cores**, which three nodes of four processors each share with the recorder. Besides those two late answers, 5 of the light caller's 363 sends were not served, where 1% may be.
- **Nodes that restart together on two cores answer late**: three answers in `hostile-bytes`, by up to 1.5 s. In the records nearly all such requests came on new connections,
  and threads waited seconds for a core. A node's clock starts only when it has read the request. This is not mended.
- A handler that is quick for some bodies and slow for others costs little. One that sleeps is charged as if it computed, which slows it while compaction is behind.
