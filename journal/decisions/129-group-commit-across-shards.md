# Group commit across a leader's shards

**Problem.** An entry that travels alone costs three fsyncs and four packets, and that is [most of an event](128-where-an-event-goes.md). [55](55-the-tail.md) had nodes work in rounds of 4 ms, but only with more than four peers,
and only while Linux said that their threads waited for a processor. That gauge guessed badly. On a quiet 32-core machine with 12 nodes and most cores idle the nodes worked in rounds, to judge by their fsyncs, and p99 was 10.1 to 10.7 ms. With what follows, and a timer slack, it was 4.3 to 4.6.

## The options

All hold back only a leader's own proposals, in the queues of the log's writer and of the connections. Any other message goes at once and takes them along.

- **A fixed interval.** At most one batch every 4 ms.
- **Nagle's rule.** A batch leaves when the one before has committed, or after 4 ms.
- **Nagle's rule, stretched.** After a batch of several entries, the next gathers for twice as long as that one took, up to 4 ms.

Three one-core virtual machines at 800 events a second, by the Go client, with timer slack. *One host* means that one node leads all shards. The machine's CPU includes the kernel's threads and the network's tunnel.
Means of four sets of machines, at `744527b`. Our script lost this sitting's latencies.

| CPU an event, µs: the nodes'; the machines' | All three host | One host |
| --- | --- | --- |
| No batching | 955; 2,089 | 786; 1,745 |
| Nagle's rule | 990; 2,067 | 753; 1,482 |
| A fixed 4 ms | 910; 1,757 | **649; 1,135** |

Nagle's rule alone does little, since a commit takes under 2 ms there. The fixed interval does most, but would add up to 4 ms on machines whose floor is 2, and slow a caller that sends one message after another.
Stretching keeps the wait in proportion to the machine. A second sitting, on three sets, at `3777dbb`; the floor's p99 was 4.0 to 4.9 ms, and once 7.2:

| | Runs | CPU, µs | Packets; fsyncs | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| As it was (`d9f558c`, no slack) | 6 | 1,284-1,412 | 4.8; 2.5 | 4.3-6.6 | 18-38 |
| **Stretched twofold, all three host** | 3 | 1,002-1,082 | 4.5; 2.7 | 3.9-4.6 | **9.9-11.5** |
| One host, no batching | 6 | 798-858 | 4.0; 2.4 | 3.8-9.6 | 33-47 |
| One host, Nagle's rule | 3 | 727-784 | 2.8; 1.8 | 4.5-8.3 | 9.7-22 |
| **One host, stretched twofold** | 6 | 718-799 | 2.3; 1.4 | 4.8-8.7 | 10-14, and once 21 |
| and batches on the express lane | 3 | **669-728** | 2.1; 1.3 | 5.4-9.4 | 10.6, 11.1, 25 |
| One host, stretched threefold, up to 6 ms | 6 | 595-764 | 1.6; 1.0 | 6.9-11.8 | 14-17, and once 36 |

**Stretching twofold is in** (`internal/replication/pace.go`), and the rounds and their gauge are gone. Threefold saves a further tenth, and costs 2 ms of the p99, which matters more.
A batch of 8 KiB waits for nothing, so a busy node is not paced.

## What it does not do

- **It pays only where one node's commits overlap, and go to the same peers.** A node that leads 267 events a second has less than one entry a commit. So with even hosting it saves next to nothing, and **600 µs is missed**:
  by two thirds with even hosting, and by a sixth with one host for three nodes. What is left is in [128](128-where-an-event-goes.md#the-account).
- **Reads are not batched with it.** A read's heartbeats leave at once, and take the held entries along.
- **A few callers in closed loops** whose entries share a batch wait up to twice as long as they did, and at most 4 ms more. One alone does not.

A first version woke the log's writer at each commit, for a write with nothing in it but a note from Raft to itself, and the held entries went along. A test that counted the leader's fsyncs found that. The first sitting had the flaw.
