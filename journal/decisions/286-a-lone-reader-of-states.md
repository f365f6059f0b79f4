# A lone reader of states

## The problem

[One reader with states](280-the-feed-on-the-new-engine.md) fell 5 s behind a saturated cluster in 10 s. The goals are 1 s, and a tenth of the main job's rate.

In a node's profile, pages were 16% of the time, of which the application's views were 2.6%. Each view had a goroutine of its own, whose stack had to grow, and a timer.
And a busy node's rounds had grown to 8 ms, while a page still got a slice of 2 ms in each.

## What was tried

`bench/feed/run.sh states`, with one core a node, on a machine that was busy throughout. Each row adds to the one above. The rate varied from 29,000 to 41,000 events a second, with no pattern, so only the lag can be compared.

| Change | Median behind | p99 | Worst |
| --- | --- | --- | --- |
| None | 1.3, 3.5, 3.1 s | 3.6, 5.1, 5.0 s | 5.3 s |
| One goroutine and one timer for a page's views | 1.0, 0.7 s | 2.3, 2.1 s | 2.7 s |
| Slices of 5 ms for a reader that keeps up | 0.6, 0.5 s | 1.3, 1.0 s | 1.6 s |
| The Go client asks for the next page before it decodes this one | 0.3-0.4 s in five runs | 0.8-1.0 s | 1.5 s |

Slices of 5 ms for readers that are behind too did no better (p99 0.9 and 1.4 s, and 1.0 s twice with the last change). They would give greedy readers more, so those keep 2 ms.

We had planned to show a page's states in one call of the application. But the quarantine must know which state was being shown when a node dies. So each is still a call with its own note and time-out, and only the goroutine is shared.

A page that was asked for early never says that the reader has caught up, since turns may have come while it waited.

## Where it stands

In three pairs of runs, the cluster took 46,132, 43,565 and 45,901 events a second without a feed, and 34,645, 34,294 and 34,842 with this reader.

**The lag is near its goal, and the goal for cost is missed: 21% to 25%.** That is more than the 10% to 18% of a reader that did not keep up, and so left work undone.
Before these changes, reading each actor's head was 3.7% of a node and encoding 2.6%, and neither has changed. The next step is to keep a turn's state in the feed's tail, which would spare that read. The Python and TypeScript clients do not read ahead.
