# A chain that came back to one of its ids lost its order in a batch

`batch_with_an_id_twice`. These are two gaps in [following a batch's chains](bug-after-repeated-id.md).

| How it showed | The cause | The fix |
| --- | --- | --- |
| A batch had a new id twice, each time after a repeat. The second copy was applied ahead of all that the first waited for. | The search for predecessors stopped at the first copy, which was to stand for the rest. But a send cannot name its own id, so that was dropped. | It goes on past its own id. |
| In A, Q, B, P, where Q and P are repeats and A comes after the first copy of P, B overtook A. | The entries make a circle, and a send followed no entry on its own circle. | The circle is cut only where it leads from an entry to a later one. |

Random chains found both. With the first mended, 1,266 of 36,000 chains that were cut into batches and sent at once still failed. With both, none does.

**Tests.** `TestBugBatchWithAnIDTwice`, and `TestBatchKeepsItsChainThroughAFailover`.

**Cost.** Time, for a batch that has a circle and is not listed in its chain's order. "A after C, B after A, C after B", with A a repeat, may be the chain C, A, B, C whose first C is late, or
A, B, C, A in a shuffled batch. We take it for the first, and so in the second case B and C get 425. The repeats are answered, and a retry without them goes through.
`TestARepeatDoesNotHoldUpItsOwnPredecessors` now allows three of its six batches that one retry.

**Attacked.** A second reviewer found that both tests fail with the fix undone. By reading, the new cut touches only entries on a circle, so a shuffled batch without one is as it was.
The 425 is right: the two chains are the same bytes, and it is the only answer that is true of both.
