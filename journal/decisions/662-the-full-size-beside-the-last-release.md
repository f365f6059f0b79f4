# The full size, beside the last release

## The questions, written beforehand

Since [the last run](603-the-rate-that-holds.md) the heap keeps a steady size, a busy actor's sends drain faster behind slow commits, and the log, the store and a send's path have been worked on.
Every run on 36 machines so far has had other machines, which differ by more than most of our changes.

1. On the same machines, what do these changes gain at a million events a second, through a zone's loss and return? Is the million served whole, and what is the longest wait?
2. At 200,000, how many bare replicated syncs does a commit take?
3. Where does the time go now?

The target is stated for 36 nodes, and [nine have hidden a collapse before](365-a-collapse-under-overload.md). So we use 36 nodes and 12 loads, by [the method of 364](364-where-the-time-goes-at-full-size.md), once for each build.
0c2b6e74 goes first. Before the second build the stores are deleted, and the machines get time to give their memory back, which we check by timing a first touch.
