# The tail at 267 events a second

**Problem.** At the target load p99 was 153 ms, and [51](51-packets-are-the-cost.md) blamed the packets. We took the same load for each node to
24 two-core virtual machines: 48 nodes with 6 peers each, 6.4M stored actors, 12,800 events a second. After a restart p99 was 96 and 177 ms.
The load's own machines were half idle, so the tail is not theirs.

**Counting first.** An event cost 1.2 turns, 4.4 writes to peers (6 frames), one HTTP answer, 1.6 syncs and 112 context switches.
TCP's delayed acknowledgements were 0.09 an event, and gossip 0.08 packets. Of a machine's 200 points of CPU:

| | Points |
| --- | --- |
| The two nodes | 69, of which 12 are Go's monitor thread |
| The tunnel | 23 |
| Other, mostly the kernel's threads for the disk and the tunnel | 55 |
| Idle, or waiting for the disk | 54 |

So syncs matter as much as packets. One that grows a file took 1,275 µs and 620 µs of CPU, and one that overwrites zeros 547 and 290.
Pebble reuses old logs for that reason, but has none after a start. **A new log now keeps zeros ahead of its end.** A sync went from 1.9 ms to 0.9 to 1.1.
That does nothing for a node that has been busy for some minutes, as those of the first measurement had.

**Options.** Separate runs of one variant differ twofold. So we switched variants every 8 s within one run, three times round. Each cell is p50 / p99 in ms.

| | Run 1 | Run 2 | Run 3, with twice the steal | Syncs; writes to peers, an event |
| --- | --- | --- | --- | --- |
| `GOMAXPROCS=1` | 9.7 / 103 | | | 1.9; 4.3 |
| and flushes, compactions and checks pause every 0.5 ms | 9.8 / 106 | | | |
| and a sync at most every 4 ms | 10.6 / 87 | | | 0.8; 4.3 |
| and appends wait for the answers after that sync: *rounds* | 11.6 / 74 | 10.9 / 66, with no pauses | | 0.8; 3.4 |
| `GOMAXPROCS=2` | | 6.8 / 60 | | 2.2; 4.6 |
| and rounds | 10.8 / 44 | 10.0 / 37 | 11.5 / 46 | 0.8; 3.5 |
| and rounds of 6 ms | | 11.9 / 34 | | 0.6; 3.2 |
| `GOMAXPROCS=4` | | | 8.6 / 68 | 2.0; 4.6 |
| **and rounds** | | **9.8 / 29** | **11.3 / 53** | 0.8; 3.5 |
| and rounds of 3 ms | | | 10.2 / 39 | 1.0; 3.8 |
| and rounds, with `GOGC=300` | | | 11.9 / 47 | |
| Rounds, and the kernel's timer slack at 0.5 ms | 10.5 / 41 | 9.8 / 32 | 11.0 / 38 | |

Run 2 has four of the load's six parts. In run 3 the data was on another file system.

- **Rounds are in.** They cut p99 by 22 to 38% in the three runs, for 2 to 3 ms on the median. A node uses them only while Linux says that its threads wait for a
  processor, and only with more than four peers. Three nodes on two cores, at 500 events a second, went from 1.5 / 4-7 ms to 6.5 / 11 with them, and gained nothing clear at any rate.
- **`GOMAXPROCS=1` was our mistake.** Two cut p99 by about 40%, and four by a third even on one core. Our reading is that a sync holds Go's only processor until the monitor thread,
  which was itself kept waiting a third of the time, takes it away.
- **We had expected compactions and the collector to be the tail.** Making the first pause and the second rarer changed nothing, and neither is in.
- Timer slack saves a sixth of the nodes' CPU, by slowing the monitor thread. It must be set before the program starts, so it is left to the operator.

**What is left is mostly the machines'.** In each variant a few of the 24 gave most of the slow answers. They were usually those from which the hypervisor stole
20 to 65 points, and in runs 1 and 3 their syncs took two to three times the mean. With one node to a machine, pinned to a core and leaving the other to the tunnel, steal was still 15 points:

| A spare core | Without rounds | With |
| --- | --- | --- |
| `GOMAXPROCS=1` | 6.6 / 43 | 11.3 / 40 |
| `GOMAXPROCS=4` | 6.1 / 28 | 10.9 / 32 |

Rounds are no use there, and with four processors on one core the node still chooses them, since its threads wait for each other. That was a fault of the gauge, [since mended](58-what-a-send-waits-for.md).

The finished code ran once more, for a minute, with `GOMAXPROCS=4`, the 16 peers that 48 nodes get by default, and 18 points of steal: **15 / 78 ms**, and 164 at p99.9.
Fee to charge is timed by two nodes' clocks, and these machines' were up to 90 ms apart. Its p99 had been 73 to 120 ms in those three runs, and was 55 with the clocks set.

**Not done.** 25 ms was not reached in any variant. A slow machine could give up hosting, at the price of even hosting. The stalls of several seconds did not recur: the longest was 1.2 s, and is unexplained.
In the old record they build up over seconds and end at once, as one overloaded host would until it hands over, but that is a guess.

**At full size**, with `GOMAXPROCS=2` and five nodes to a machine of five cores, p99 was 87 ms. From minute to minute it [followed the steal](308-figures-of-earlier-engines.md#the-target-load):
22 ms in the median second with 3% stolen, and 134 ms with 17%.
