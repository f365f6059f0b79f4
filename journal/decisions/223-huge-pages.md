# Huge pages for the heap

**The problem.** The memtable's profile was nearly all cache misses, at 200 to 300 ns each. On a virtual machine with small pages a miss also walks two page tables. Where Linux gives huge pages only on request, Go's heap has none.

| Option | |
| --- | --- |
| Read `/proc/self/maps` five times a second, and advise what has grown (the prototype: 5-8%) | Wakes an idle node, and comes after the first touch. |
| Map the memtable's arenas ourselves | Helps only the memtable, and makes a use after free possible. Not built. |
| **Allocate half of the heap's limit once, untouched, advise it and free it** | Built. Go fills its lowest addresses first, so the heap then lies there. |

A huge page is resident whole. So only nodes of 1 GiB or more ask, only for half of the heap, and not while they rest.

## Measured

Three real nodes of 4 GiB, saturated, uniform keys and random ids. With `GOMEMLIMIT` set a node does not ask, which gave the control. CPU is µs an event on all nodes.

| | CPU | p50, ms | p99, ms |
| --- | --- | --- | --- |
| A core a node, on a busy machine: small pages | 70, 80 | 148, 99 | 852, 1,319 |
| huge pages | **59, 51** | 126, 105 | 860, 627 |
| Four cores a node, on a quiet machine: before the memtable's lookahead, six runs | 77-93, median 85 | 25-31 | 117-222 |
| with it, small pages | 94, 82, 86 | 28, 21, 20 | 196, 120, 124 |
| with it, huge pages | 90, 81, 84 | 18, 14, 17 | 249, 148, 163 |

So the gain was large in two pairs of runs where other programs competed for the caches. **On the quiet machine it was 1 to 5% of CPU, within the noise, with no more events a second and a worse p99 in all three pairs.** We had expected 5 to 8%.
The p99 is what matters most, so **it is reverted.** The code is the commit "Ask for huge pages for the lower half of the heap", 6175ea62. A comparison at a fixed rate [later spoke for it](251-what-the-collector-did-to-the-tail.md), and it is back.

Peak memory was the same within 10%. A node of 1 GiB with states of 64 kB peaked at 741 MiB. Another went from 348 to 112 MiB within 25 s of rest.

Under saturation only about half of the heap stayed huge. We suspect Go's scavenger, which splits a page when it returns a part of it.
