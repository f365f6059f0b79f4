# Connections between nodes

## The problem

Nodes exchange many small messages, with up to a thousand peers each. Three things matter: what a
message costs, what an idle peer costs, and how soon traffic flows again after a fault.

## Cost: let frames gather

A sender appends its frame to the peer's queue and returns. One goroutine writes whatever has gathered.
There is no delay timer, so a lone frame leaves at once and a busy connection batches by itself.

`BenchmarkCall` echoes 300 bytes over loopback on 4 cores of a shared machine. CPU is that of both ends.

| Calls in flight | Calls per write | CPU per call |
| --- | --- | --- |
| 1 | 1 | 45-54 µs |
| 16 | 16 | 4.0-5.1 µs |
| 1,024 | 56-64 | 3.7-4.4 µs |

The system calls and wake-ups of a lone call cost ten times as much as all the rest.

gRPC's writer yields the processor once before a small write, to let more gather. I expected that to pay
here too, and tried it with 64 goroutines that each wait for their own call. It raised the calls per
write from 5 to 7, and left the CPU per call where it was: 8.0-9.6 µs without, 7.8-9.4 µs with. It is not in.

An idle connection holds 38-42 kB at both ends together: four goroutines, and 2 kB of buffer each way.
The 64 kB buffers are borrowed from a pool only while bytes are moving. One timer serves all deadlines and
pings of a node, and stops when nothing is awaited.

## Recovery: do not wait for TCP

TCP doubles its wait after each lost retransmission, up to two minutes. A connection that had data in
flight through a long cut therefore stays stuck long after the heal. The in-memory network copies this on
purpose: in its test a stream is still stuck 10 s after a one-minute cut has ended.

`TCP_USER_TIMEOUT` would cover cuts, but not a paused peer, whose kernel acknowledges everything, and it does
not exist in the simulator. So the end that dialled asks for signs of life itself. It pings after 0.4 s
without one, hangs up after 1.2 s, and dials again with a time-out of 1 s. Posts have no answers, so they
are watched in the same way.

Over faults from 0.1 s to about 5 minutes, under virtual time, traffic resumed at most 1.22 s after a
two-way or one-way cut healed, and 0.14 s after a pause ended.

Two details keep the watch from doing harm. Silence is counted in timer ticks, so a node that was paused
itself does not wake up and blame its peers. And a receiver answers bulk with pongs of its own accord,
because on a slow link a ping can sit behind a large frame for longer than the limit.

## Small decisions

- Every frame repeats its sender's cluster, for 8 bytes. A check in the handshake alone leaves a hole: a
  node with no cluster yet accepts connections from two, and then joins one.
- Streams are framed too, so that a snapshot has a CRC32C and not only TCP's 16 bits.
- When too many handshakes are pending, the oldest is dropped, not the newest. Otherwise a thousand silent
  connections would lock every real peer out.
- Posts use one connection each way. Sharing one would let TCP's acknowledgements ride on Raft's replies,
  at the price of a rule for who dials. It was [measured later](51-packets-are-the-cost.md), and is now in.
