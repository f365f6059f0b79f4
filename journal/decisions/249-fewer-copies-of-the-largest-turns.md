# Fewer copies of the largest turns

## The problem

With the new engine, `TestLargestTurns` had nodes of 256 MiB peak at up to 288. `TestLargeMail` reached 275, which we saw only later.

We had each node write a heap profile whenever a collection found more alive than any before. That was 151 to 210 MiB, some twenty copies of an 8 MiB value, against a limit for Go of 157.
Beside the heap lie 38 MiB of the program, and up to 52 that Pebble takes from `malloc`.

Our first guess was the new pools. It was wrong: none showed in a profile, and those we read keep nothing above 1 MiB. The copies were all at work:

- A compaction holds four in Go's heap, and a drain three beside the memtable's. They ran at the same time, and compactions are now paced, so they last longer.
- Admission to the memtable ignored a write's size. With windows of 5 MiB, several writes of 8 saw the same room, and a second came in during the first's drain.
- The log's writer took all that was queued as one round, and kept its encoded entries and its batch until the sync.
- A large entry was copied into its batch only to be copied into the memtable.
- The journal kept an entry's buffer until it was applied, though the log has a copy.

## The steps

Each row adds to the one above, and is three runs side by side, so nine nodes. They saw 32 processors, at a load average of 35 to 145.
Three runs cannot tell small steps apart, and we did not measure the five of the fourth row one by one.

| | Most alive, MiB | Peaks, MiB |
| --- | --- | --- |
| As it was | 151-210 | 240-287 |
| A large entry is lent to its batch | 155-243 | 230-298 |
| Writes of over half a window go one at a time, and not into a crowded memtable | 150-192 | 224-267 |
| Rounds end at 8 MiB and let go before the sync; so does the entry's buffer; no copy of a large reply's JSON, or of a run's large page | 123-155 | 222-254 |
| The flush of a large write hurries a running compaction, and waits up to half a second for it | 107-144 | 214-233 |
| Go's limit leaves room for a whole burst, and is 21 MiB lower | 108-133 | **192-212** |

The first step gained nothing that we could see by itself. What counts most is how many large values are under way.
The last was tried in [117](117-a-margin-for-memory.md) and lost, because more was alive then than that limit. It changes nothing from 384 MiB on.

Ten more runs, three or four at a time, had peaks of 188 to 218 MiB.

## The price

One run of each, side by side, at a load average of 180. Processor time is that of the test and its nodes.

| | Worst peak, MiB | Processor, s | Elapsed, s |
| --- | --- | --- | --- |
| `TestLargestTurns` | 267 → 207 | 28 → 28 | 43 → 50 |
| `TestLargeMail` | 275 → 215 | 105 → 113 | 124 → 147 |
| `TestTimersOfLargeActors` | 220 → 209 | 124 → 125 | 156 → 158 |

So the largest turns take nearly a fifth longer on the smallest node, and small entries can wait behind them in the log's writer. We did not measure that wait, or small turns alone, which take none of the new waits.

## What is left

A node still allocates over 5 GiB in this test. A large entry passes through the tree, though it is soon deleted, and Pebble's writer copies each large row three times.
Values kept outside its blocks would end that, but are a change of format.
