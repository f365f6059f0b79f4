# A limit that Go gives up

## The problem

A node of 256 MiB passed its `--memory` in about one run in thirty of the tests with the largest values, and only on a busy machine. We had answered that three times, in [105](105-keeping-within-memory.md)
and [117](117-a-margin-for-memory.md), with ever more careful waits for the collector. Each seemed to help, and then another run failed. A failure that rare cannot tell one patch from another.

## The cause

We had each node note Go's own figures at the moment of its peak. In every high peak the metric `/gc/limiter/last-enabled` was set, and Go held up to 40 MiB more than its limit. In runs without it, Go was at most 12 MiB over.

That limiter is Go's defence against a collector that never ends. While collecting takes over half of the processor time in use, Go neither slows the goroutines that allocate nor returns free pages.
The collector is given a quarter of all processors, and idle ones do not count. So with 32 processors, work for two, and a heap so small that it is always being collected, the collector has far more than half.

That gave us a way to make it fail every time: three nodes that see 32 processors, kept to two cores with `taskset`.

## The options

`TestLargeMail` in that setting. A run has three nodes.

| | Runs | Over 256 MiB | Worst, MiB |
| --- | --- | --- | --- |
| As it was | 3 | 3 | 268 |
| The wait returns free pages too | 6 | 4 | 282 |
| And it begins at 256 KiB, not 1 MiB | 3 | 2 | 263 |
| And the store's writes wait as well | 3 | 1 | 266 |
| Four processors | 6 | 0 | 230 |
| **Four processors, and no wait at all** | 3 | 0 | 227 |

The waits tried to do the runtime's job at a few of the places that allocate. They were a few lines each, and were not committed. With four processors the limiter did not come on in the six runs of this test that we watched.

So `serve` uses at most one processor for each 64 MiB of `--memory`, and **the wait is deleted** (`bfc2b64` is the last commit with it). Without it, every test of `test/memory` then passed on a busy machine, six at a time. The worst of 106 small nodes had 239 MiB.

## The price, and what is left

A node of 256 MiB uses four cores of a large machine, and one of 1 GiB sixteen. The default of 4 GiB allows 64. We did not measure what a small node loses by that.
The ratio comes from the smallest node, and no size between was tried in the setting that fails. An operator who sets `GOMAXPROCS` keeps that value, and the risk.
