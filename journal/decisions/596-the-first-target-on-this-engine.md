# The first target on this engine

## The questions, written beforehand

The brief's own case is 300 nodes at 80,000 events a second. It was last run on separate machines [before the engine was replaced](308-figures-of-earlier-engines.md#the-latest-sitting).
On 32 cores, 300 processes are saturated by 6,000 a second, so their heal of 10 to 14 s may be no more than a lack of cores. And no test on one machine can lose unsynced writes. That leaves:

1. Does this engine hold 80,000 a second on 300 nodes at a p99 of 25 ms?
2. Under that load, what do a pause, a storm and a split of 170 and 130 cost, with and without zones that match the cut? Is the heal within 5 s?
3. On version 13's files, is all that was acknowledged there after a real loss of power, of one machine and of all?

The earlier run kept 300 cores 60% busy, and a heal needs some slack, so fewer cores would again measure starvation. We use its layout: 60 machines of five cores. Four more make the load, and one observes.
The same machines answer the third question, which then needs no cluster of its own. `bench/machines/many.sh` is each machine's part.
