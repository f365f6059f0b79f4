# A window for mail, and watchers that read nothing

All figures are from four cores of a crowded machine.

## Mail beside a lone client

[Entry 260](260-a-courier-for-each-kind-of-mail.md) left a client's send slower beside mail that multiplies. Only memory bounded what a kind had under way: by our arithmetic about 5,000 pieces on a node of 1 GiB, and more on a larger one.

Three nodes ran a notice that doubles. After 7 s, one client sent for 7 s. Each figure is one run.

| | Mean send, ms | Median | Mail, thousands a second |
| --- | --- | --- | --- |
| Before the couriers | 115 | 90 | 15.6 |
| With them | 142, 212 | 100, 106 | 21.9, 20.3 |
| Batches and parcels of 16 | 180 | 123 | 22.3 |
| A round of admission repays the last one's overdraft | 95 | 73 | 23.4 |
| A sixth of the credit | 62 | 55 | 23.3 |
| **A window of 256 deliveries a core** | 139, 81 | 84, 71 | 20.1, 22.7 |

We had guessed that a parcel was too large for a round. Smaller ones did not help, and less under way did. The runs are few and noisy: beside a test of memory, the first two rows had medians of 133 and 204.

Less credit would also be less room beside slow receivers. Repaying overdrafts changes every client's admission, which one run does not justify; it deserves more. Those three were edits of a line or two, and are not kept.
The window counts a delivery for 250 ms at most, so a kind always gets about 1,000 a second for each core. It holds only mail that mail or a timer sent, so it never holds back a charge that a client's fee causes.
We have not measured what it costs a burst of timers' mail on large nodes, or between distant zones.

## A node that passed its memory

`TestEverythingAtOnce/256MiB` had failed once. Three copies at once failed every time, always on the same node, which serves the watched actor.
We had suspected the newest code, but the profile showed none of that: 6.7 of 14 GB allocated were heads read by `Session.Reached`.
Each watcher comes back every few seconds, and read a state of 1 MiB to learn a position. Go's collector was at its limit of processor time, and the heap grew by 135 MiB in 130 ms.

| | Beside the three copies | That node's peak, MiB |
| --- | --- | --- |
| 35cdc63a | Three more | 278, 251, 275 |
| As found | Nothing | 316, 287, 286 |
| Only the position is decoded, and those who wait for the disk share a read | Three more | 248, 258, 265 |
| And the position is kept while anybody watches | Three other clusters | 248, 241, 237 |

Seven other tests of memory ran afterwards, and peaked at 201. Here the margin is thin. The other nodes peak at 190, and on this one the collector still reaches its limit. We did not find out why. A large value that is read from a run still gets a new buffer each time, which was a fifth of all allocation.

Our first version forgot a watched actor once its bells had rung, while their owners still needed it, and the node panicked. The packages' tests passed; each seed of the simulator failed.

## Old faults, played again

We ran 32 scripts of earlier bugs in mail, timers, recovery and replication on real processes, once each. All held, two of them once their restores had `--release-calls`.
