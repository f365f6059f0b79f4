# Bursts of timers

The aim: a million timers that fall due at once fire within 10 s on 12 cores, and delay no send by over 100 ms.
`bench/mail/run.sh -n 1000000 timers-and-sends` measures both.

## A burst left the disk faster than it could run

Our first guess was that the admission queue already paced a burst, and that only a timer's reads were dear. The rate was fine, but sends waited for up to 3 s.
A node then had 12,870 goroutines in the line for reads, and later 2,867 waiting for a place to run their handler.

The queue lets out more work whenever one processor is idle. Work that waits in such a line leaves processors idle, so nothing stopped the scan but memory.
Clients are held by their windows. Timers had none.

These are 300,000 timers, with three nodes on four busy cores, and 1,000 sends to the same actors.

| | Sends' median, ms | Their longest | Thousands of timers a second | µs each |
| --- | --- | --- | --- | --- |
| Before | 213, 233, 329 | 2,978, 1,537, 2,176 | 63, 61, 81 | 59, 63, 46 |
| A type's scan pauses while 64 of its timers wait for a read or a run | 119, 128, 111 | 461, 573, 396 | 88, 72, 88 | 43, 53, 42 |
| And while 256 for each core wait for their commits | 70, 64 | 366, 316 | 99, 95 | 37, 38 |

And these are the million, on 12 cores of a separate machine. **The 10 s are met, and the 100 ms are missed.**

| | All have fired, s | Sends' median, ms | p99 | Longest | µs a timer |
| --- | --- | --- | --- | --- | --- |
| Without the two limits and the packed list, one run | 13.4 | 86 | 2,881 | 3,297 | 152 |
| With them, four runs | 7.0, 7.4, 6.9, 9.9 | 38 to 39 | 98, 146, 113, 130 | 140, 187, 131, 142 | 81, 86, 80, 102 |
| With 96 in place of 256 | 6.9, 6.8, 16.0 | 31, 72 | 110, 216 | 133, 331 | 80, 79, 130 |

The last run of the last two rows was robbed by its host, and one line of waits was lost. A lower limit gains too little to pay for what it costs on slow links.
What is left is a saturated node's ordinary wait: `make bench` has much the same p99. To go lower, a burst must leave some processors idle.

One window on all timers under way would be simpler. But a few slow actors could fill it, and hold up their whole type. So it counts only the waits that others share.
The second limit costs rate where commits are slow: at 100 ms it allows 2,560 timers a second for each core.

## Costly timers held their actors

A run of a costly handler waits for its own turn in the admission queue, and did so in its actor's mailbox. With 5,000 timers of 8 ms on one core, 22 of 50 sends waited over 15 s.

| Option | |
| --- | --- |
| The scan pays for the run. | The agenda does not name the handler, so it would read each timer twice. |
| The type's scan pauses while runs wait. | The first scan still lets out 64 a shard: 4 s of such runs. And cheap timers of that type wait too. |
| The timer goes back to the disk. | Each is then read again every second. |
| **The timer leaves the mailbox, waits by itself, and comes back paid.** | In two runs, none of the 50 waited over 5 s. |

Costly mail still waits in its mailbox, since its sender's later mail may not pass it.

## Late timers went unseen

The delay was measured before that wait. It is now measured after the run: of 8,000 timers 5,281 were over 15 s late, and the metric has 5,281, where it had a fifth.
`doctor` and an alert go by the worst of the last 5 s, of timers that were set in the future. They see only timers that do run. A shard that runs none has other alerts.

## Reading a timer once

A timer's turn already read its row only once, but by an iterator over all its actor's timers, to keep their order. That took about 80 µs, for each activation.
It was 3% of the time on 36 machines, and 4.3% of `make bench` once fewer actors stayed unpacked. Now a new actor is known to have no timers, and a known list is packed with its actor.
So the row costs one `Get`. `make bench` took 117, 110 and 107 µs without that, and 109, 110 and 106 with it, which is within the noise.
An actor that comes from the disk still needs the iterator; to spare it that, its head would have to count its timers.
