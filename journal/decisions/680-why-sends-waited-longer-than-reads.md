# Why sends waited longer than reads

**Problem.** On 36 machines at 750,000 a second no read waited over 0.85 s, while sends waited 7.5 ([603](603-the-rate-that-holds.md)). The aim is 0.5 s. **It is still missed.**

## The bound

We suspected a busy actor's chain. In the Go client, and so in the connector, **that is wrong for a host that pauses.** [681](681-slow-commits-that-drew-sends-out.md) has slow commits, where it is right. We stopped one node of three at random, and printed each answer.
The busy lines could have had 1,024 calls in flight. It was the host's window that closed, on all its actors alike. Reads have no window.

| Second | The batch: sends; ms | Its wait in the queue, ms | The window then | Calls in the client |
| --- | --- | --- | --- | --- |
| 11.0 | 10; 286 | 203 | 222, from 1,128 | 655 |
| 12.6 | 304; 651 | 229 | 444 | 2,935 |
| 13.1 | 500; 35 | 8 | 1,015 | 998 |
| 11.7, at a higher rate | 500; 455 | 450, refused | 747 | 3,134 |
| 13.2 | 54; 412 | 378, refused | 60 | 9,309 |
| 14.0 | 44; 627 | 498, refused | 22 | 12,463 |

A host that pauses reports long waits however little it is sent, and each narrows the window further. It could do 500 sends in 35 ms whenever it ran.

**Python and TypeScript have that bound, and the suspected one too.** Any answer that was 100 ms later than a line's quickest shortened its next chain. Behind slow commits that ends at one message for each.

**The host had a third.** Once a shard's open entry had 32 KiB, it waited until *all* earlier ones had committed. So from commits of about 30 ms up, a busy shard had one entry under way, and a turn waited for up to two commits.

## What changed

1. **The host tells of a wait only as far as its queue has stood:** the time that it has run since the queue was last empty. A round of the queue counts for 25 ms at most.
   That is one line in `admission`, and serves all three clients, old ones too, and the gateways' windows. Under real overload the queue stands, and the whole wait is told as before.
2. The Go client takes a refusal that has sat out its time for no more than the wait that it reports. A prompt one still halves the window.
3. Behind slow commits, an entry leaves once it has gathered for a sixth of the time that the oldest has taken.
4. In Python and TypeScript, a chain that is half as long and hardly quicker shows that the host is slow. Its time becomes the baseline.

## Each by itself

**1 and 2,** in the model of [575](575-the-long-waits-at-a-host-that-stalls.md) with the queue's deadlines added. A cell is the p99 and the longest wait in seconds, as the mean of five seeds. Differences under half a second are noise.

| The host's capacity, over the load | 0.5 for 4 s | 1.2, with stalls of 150 ms | 0.9 for 8 s |
| --- | --- | --- | --- |
| Before | 3.6; 3.8 | 2.8; 3.4 | 3.4; 4.4 |
| 1 | 3.5; 3.7 | 2.0; 2.8 | 3.2; 4.1 |
| **1, and an earlier form of 2** | 3.0; 3.3 | 2.0; 2.6 | 3.3; 4.0 |
| Likewise, but pauses never count | 3.3; 3.7 | 2.2; 2.9 | 2.6; 3.5 |
| The limit: first come, and commits free | 2.1 | 1.0 | 1.0 |

In `client/testdata/heal`, 2 raised far clients' goodput from 66-73% to 71-77%, and one longest wait at the host from 403 to 453 ms.

**3,** in virtual time with commits of 250 ms: the longest wait fell from 500 ms to under 330.

**4,** in a model of one actor that gets 200 messages a second, whose commits are slow for 6 s. The longest wait, in seconds:

| Commits, ms | 150 | 250 | 160 to 305 | 20 to 400 | 400 |
| --- | --- | --- | --- | --- | --- |
| Before | 5.8 | 5.9 | 6.0 | 5.9 | 5.9 |
| After | 0.7 | 1.7 | 1.5 | 1.7 | **5.9** |

A lone message of over a third of a second may be all turn, so a chain does not grow from that. The cost is that an actor which turns slow, to 150 ms a turn, now holds up its batch for 470 ms now and then, and not 170.

**1 to 3 together,** on real nodes as below, with old and new side by side in 16 pairs at 12,000 a second. The mean p99 fell from 0.77 to 0.66 s, and the mean longest wait from 1.32 to 1.16.
**That is a small gain:** the new code's longest wait was worse in 7 of the 16, by up to 0.4 s, and better by up to 0.8 in the others.

## What failed

Three real nodes had a core each on a quiet machine of 32 cores, and one or all were stopped for half of the time, for up to 190 ms at once. Eight variants ran side by side, in eight sittings at 12,000 and 15,000 a second. No answer was wrong.

| | Before | 3 | Pauses never count | And refuse no one | All three | And no caution | Or long rounds keep the quantum | No window at all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The mean p99, s | 1.7 | 1.5 | 1.4 | 1.3 | 1.1 | 1.4 | 1.4 | 1.3 |
| The mean longest wait | 2.5 | 2.3 | 2.5 | 2.2 | 1.9 | 2.2 | 2.2 | 2.3 |
| The mean longest read | 1.2 | 1.2 | 1.0 | 1.0 | 0.8 | 1.0 | 0.9 | 1.0 |

- **No window at all** was no better, and in the model twice as bad under real overload.
- **Pauses that never count** would hide a flood of costly handlers, whose rounds are long too. Hence the standing queue.
- **To refuse nobody for a pause** halved the refusals. But it lets a request wait beyond the half second after which a node promises to refuse, so it is not in.
- To drop the client's caution, or to keep a round's quantum through a pause, gained nothing.

## What stands in the way

A host that can do less than it is offered makes its backlog wait, whatever the client does, while reads pass that backlog. The first column of the model is such a case, with a limit of 2.1 s.
On the 36 machines the slow hosts were no idler than before, so most of the 7.5 s was probably that. Only cheaper events, a steady heap or a quicker move of shards can mend it.

A refused message still waits 0.3 to 1 s among the retries. In Python and TypeScript any refusal still halves the window.
