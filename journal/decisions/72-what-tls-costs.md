# What TLS costs

Three nodes on one machine, each with `GOMAXPROCS=2`, fresh for every run. The figure is the benchmark's `cpu_us`: µs of
all nodes' CPU for each event. "Keys" is everything: TLS on the API, a token on each request, TLS between nodes and sealed
gossip. No run had a wrong or an unsent event.

```sh
keelhaul bench --rate 10000 --warmup 2s --duration 8s              # the Go client
keelhaul bench --rate 2000 --warmup 2s --duration 6s --via http    # a request an event
```

**Alternately,** five times:

| | 1 | 2 | 3 | 4 | 5 | Median difference |
| --- | --- | --- | --- | --- | --- | --- |
| Client, insecure | 353 | 227 | 320 | 310 | 390 | |
| Client, keys | 380 | 252 | 337 | 356 | 401 | +7.7% |
| HTTP, insecure | 1,395 | 1,001 | 1,386 | 1,387 | 1,477 | |
| HTTP, keys | 942 | 1,360 | 1,470 | 1,568 | 1,619 | +9.6% |

The machine's 32 cores were shared, at a load above 100, and runs of one kind differ by more than the two kinds do. So we
also ran the two clusters **at the same time,** where they meet the same neighbours:

| | 1 | 2 | 3 | 4 | 5 | Median difference |
| --- | --- | --- | --- | --- | --- | --- |
| Client, insecure | 336 | 301 | 310 | 284 | 326 | |
| Client, keys | 338 | 306 | 304 | 293 | 332 | +1.6% |
| HTTP, insecure | 1,353 | 1,164 | 1,320 | 1,377 | 1,442 | |
| HTTP, keys | 1,383 | 1,233 | 1,402 | 1,404 | 1,541 | +5.9% |

We believe the second table more. Batches and shared writes spread a TLS record over many events, which would explain why
the client pays less. As the rest gets cheaper the percentage will rise. We did not measure latency, which this machine
could not show, or the handshakes of a large cluster starting up. Those [mattered later](64-a-heal-with-no-time-to-spare.md), at a heal.
