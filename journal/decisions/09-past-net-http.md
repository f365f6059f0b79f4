# A short cut past net/http

## The problem

An event cost 179 µs by HTTP and 81 through the Go client. On a node saturated with uniform keys, `net/http`'s connection
goroutines took 33% of the CPU, and our handler inside them 10%. Another 2% went to the goroutine that it starts for each
request, to notice a client that leaves. We had expected to blame the collector, which took 1.3%, or forwarding, which the transport
already batches: its reads and writes, Raft's included, took 9%.

## Options

| | |
| --- | --- |
| `fasthttp` for everything | Its handlers are of another kind. Streams, the deadlines of slow bodies and "answer first, then drain" ([32](32-bounding-the-gateway.md)) would all be written and proved again. Not built. |
| A server of our own | The same, and a parser that must be right about everything. Not built. |
| Serve only the easy case | Built: `internal/express`. |

The easy case is a send, or a read of state, that arrives whole in one read of at most 4 KiB and has nothing unusual in its head.
It goes to the same handler, in memory that the connection reuses. At the first thing that is anything else, the connection goes to
`net/http` with its bytes put back. So the short cut has no half-read request to keep, and rejects nothing. A fuzzer holds its
parser to `http.ReadRequest`, since two parsers that disagree are how requests get smuggled.

## Result

Three nodes on 12 cores of an idle machine, with the load of [bench/peers](../../bench/peers/README.md). Median and range of three runs of 3 s, in turn.

| | `net/http` | With the short cut |
| --- | --- | --- |
| Uniform keys, 1,024 callers, k/s | 52.3 (49.2-56.9) | 64.3 (62.7-67.2) |
| Its CPU an event, µs | 206 (191-211) | 168 (162-173) |
| Zipf, 256 callers, k/s | 38.2 (35.0-43.3) | 43.9 (42.5-44.4) |
| p99 at 5,000/s, ms | 4.7 (4.4-5.4) | 3.6 (2.5-4.1) |

`net/http` ran first in each round, and a machine's very first run is always its slowest, so the lowest uniform figure flatters us.

## What it does not do

A connection never comes back. One that has carried a batch, a watch or a large message costs what it did before, and so does
a client that writes head and body apart. A read in the short cut does not notice that its client has left, and runs until it is answered or times out.
