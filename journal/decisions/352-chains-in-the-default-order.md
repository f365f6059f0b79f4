# Chains in the default order

**Problem.** In its default order the Go client sent an actor two messages a round trip ([35](35-order-in-the-client.md)): 13,000 events a second on Zipf keys
and 1,400 on one actor. Every benchmark used `InOrderNew`, which a source that may redeliver cannot, and sent its redeliveries with no order at all.

**The rule.** A call may follow one that is in its own batch. The gateway already held each send of a batch behind all that are ahead of it there,
repeats or not ([the fix](../bugs/clients/bug-after-repeated-id.md)). So the client needs no new field, and keeps its order against nodes of `5002eb52`.
Across batches the old rule stays: a call names only one that has nothing unsettled ahead of it. Doubts were kept for each call already.

Three nodes and the load shared four cores of a busy machine. Runs were of 4 s, with 2% redeliveries, and the same build varied by a fifth.
These are thousands of events a second, with µs of the nodes' CPU for each in brackets. No answer was wrong.

| Client | Nodes | Uniform | Zipf | One actor |
| --- | --- | --- | --- | --- |
| `5002eb52`, default order | `5002eb52` | | 16 (176) | 1.7 (636) |
| Chains, before their length followed the actor's speed | `5002eb52` | | 70 (48) | 45 (58) |
| Chains | new | 61 (56) | 56-69 (48-60) | 37-42 (64-77) |
| `InOrderNew`, redeliveries in no order | new | 69 (49) | 59-65 (52-57) | 43-52 (57-68) |

## What else it took

- **A chain ignores the pace and the batch of 500,** up to the window and the 1,000 that a batch may have. What is left behind waits a whole round trip.
  A chain in arrears goes whole, and later turns make up for that. We did not measure these apart; without the first, a far client's test fails.
- **The host passes a repeat.** Behind a repeat, a new message went back to the gateway for more names, and the rest of the chain was set aside with a timer each.
  Now a repeat with nothing missing ahead of it frees its successor in the mailbox. One actor, in one pair of runs: 32 to 41 at 2% redeliveries, and 23 to 38 at 20%.
  That was measured with a first form, which kept the repeat's request in the activation. Its eight bytes took an idle actor past its budget.
- **A chain's length follows its actor's speed,** to about 100 ms of turns. With no limit, 10 s of turns of 50 ms took 14.7 s, since chains outlasted their attempts,
  and other actors' messages waited up to 0.8 s in the same batch. It is now 10.2 s and 0.1 s; the old client had 10.0 s and 0.1 s.
  Our wrong guess was that a first chain of 32 would do no harm: it gave the 0.8 s again. So a line starts at two. At 100 ms a round trip, a burst of 1,000 then takes seven trips, where it took at most six.

## `InOrderNew` stays

The plan was that it would mean the same as the default. On Zipf keys we cannot tell the two apart. On one actor the default was behind in each of three pairs, by 3% to 25%,
since the host idles while an answer and the next chain travel. And at a distance a message waits up to a round trip for the chain before it.
Messages without an id would lose that too.

A second chain in flight would have to name every unsettled id. A send names at most 64, and a frame one. Not built: let it name its predecessor
with the attempt that carried it, which the receipt's request already shows. That is a new field, which older nodes must refuse and not ignore.

## Tests

`test/chains` sends bursts with repeats and refusals, and holds that an actor's Nth step has its Nth turn. It delays writes, so that batches pass each other.
The simulator runs it under all its faults. With each of the four safeguards of order broken, seeds among the first three failed (with the first form of passing a repeat); whole, seeds 1 to 6 pass.
Its own test freezes and kills each node, and also passed with this client's changes applied to `5002eb52`.
