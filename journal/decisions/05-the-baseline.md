# The baseline

Commit `7357548` is the first that does the whole job. Every later version is timed
against it with `make bench`: three nodes and the load generator on one machine,
first at 20,000 events a second with Zipf keys, then saturated with uniform keys.

Six runs on an otherwise idle virtual machine with 32 AMD EPYC threads. No answer was wrong.

| | Median | Range |
| --- | --- | --- |
| At 20,000/s: rate | 20,000/s | 19,993 to 20,003 |
| p50 | 5.8 ms | 4.9 to 8.4 |
| p99 | 22 ms | 17 to 31 |
| p99.9 | 63 ms | 37 to 89 |
| Longest wait | 73 ms | 52 to 119 |
| CPU an event | 546 µs | 512 to 595 |
| Saturated: rate | 96,000/s | 82,200 to 101,100 |
| CPU an event | 261 µs | 252 to 295 |

The six were taken as two alternating sides of the *same* commit, and one side's median
came out 10% above the other's. So a difference of under a tenth between three runs and
three runs means little here. Held to 12 cores of another, busy machine, the same code
saturated at 66,000/s and 174 µs.
