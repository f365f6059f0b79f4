# Two tests made strict again

The [review](110-a-review-of-the-overload-tests.md) found two places where the overload work had left users less well tested than before.

## A send whose predecessor was refused

It waited out its whole time-out at the host, and so did the answer to its batch. It had been 250 ms.

| Option | Verdict |
| --- | --- |
| The host remembers the ids that it refuses, and refuses their successors at once | Not built. It is exact, but by design the queue refuses what is still [unparsed](104-one-admission-queue.md) first, and then nobody ever learns the ids. It also needs memory in proportion to a flood. |
| Any wait for a predecessor is short while the node refuses anybody, as before | One caller's flood would cut short another's waits. |
| **The same, for each token** | Built. It is a time for each token, at the gateway and at the host. |

For a second after a token's 429, its sends wait 250 ms for their predecessors, and then get 425. The gateway tells the host, since only it knows what it refused unparsed.
The host also goes by its own refusals, which covers a successor that came by another gateway. A send that is already waiting looks again after 125, 250 and 500 ms and so on,
because its predecessor may be refused only at the end of its wait in a queue. The old code had neither of those two. Both old tests are back, with a third through whole nodes.

## Changes of host in the narrow and starved splits

Any shard was allowed five. Now each kind has its own limit. Five runs of each drill, on idle virtual machines of eight cores:

| Most changes of one shard | Limit | `split-narrow` | `split-starved` |
| --- | --- | --- | --- |
| A bystander | 1, for overload | 0, 0, 0, 0, 0 | 0, 0, 1, 1, 1 |
| A displaced shard | 3: away, back, and for overload | 2, 2, 2, 2, 2 | 1, 2, 1, 2, 3 |
| A stranded shard | 4, which are [the split's own](103-an-outage-of-questions.md#what-we-got-wrong-in-the-instruments) | 3, 2, 2, 4, 3 | 3, 3, 3, 3, 4 |

So those limits hold, with nothing to spare. **But `split-starved` missed other targets on these machines**, whose one core is about full before the cut: the bystanders' p99 was then up to 2.7 s.
Its backlog took 36, 16, 9, 16 and 17 s, where the target is 15, and the larger side's p99 was over 50 ms in four runs. That is not new: in turn with the last three, `d9f558c` took 8, 20 and 14 s, and missed the p99 each time.
It is not mended. `split-narrow` missed that p99 once, at 101 ms.

## The audit's plan `retention`

It failed when it was the first to be judged, for two reasons. Forgeries were tried against checks that a short retention switches off; they now wait for another record.
And the forged late answer, nine seconds added to the last read, reached into a later fault that excused it. It is now late by the least that counts, and is one that the check judges.
