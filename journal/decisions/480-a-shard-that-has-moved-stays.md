# A shard that has moved stays

## The problem

The old balancer's property test allowed a shard two moves under steady conditions, and no second one during an overload. [Hosting by capacity](382-hosting-by-capacity.md) dropped that bound, and asked only for rest after 300 s.
With the bound put back, the second drawn case failed after 11 s. At full size hosting moved 1,519 times in twenty minutes.

The balancer answered its own moves. An overloaded host hides part of its shards' rates, a relieved node looks fast, and a chain passes on a shard that has only just come.

## Options

| Option | Outcome |
| --- | --- |
| A shard rests for ten minutes after a move | It meets the bound only by outlasting the test. A node that had recovered waited 9.5 minutes for its shards. |
| It stays until its host's or its home's conditions change: presence, stolen time, or the rate of all its replicas | The old bound holds. But a shard of 5,000 turns a second was given to a node that bears 1,000, and had to stay for the 15 minutes of the backstop. |
| **The same, and a move that overloads its taker is undone** | Chosen. The undoing is the one second move that an overload allows. |

No figure shows what a node can bear before it has been overloaded. So the old bound cannot be met without leaving such a mistake in place. Its exact form is kept as the open bug `shard_moves_twice_during_an_overload`.
The test in CI has the bound with that one exception, beside the rest after 300 s. Both apply until a ceiling is first tried, at ten minutes.

| Moves in an hour, in the transcripts | Before | After |
| --- | --- | --- |
| A flood of reads | 21 | 7 |
| A slow processor | 10 | 7 |

Our first form could also undo a return, which made a third move. 500 drawn cases missed that, and CI found it. To forbid returns for ten minutes mended it too, but kept shards from a node that had recovered. Now a return is final.

The other transcripts are unchanged. Stolen time that comes and goes is news, so this does not lower the moves that it causes. We have not measured it on real machines.

## The transcripts that were written anew

Three were renewed when the ring was undone. Only the scenarios with three zones changed, since their founding tables did. In each the robbed node still sheds its shards within 6 s, and all go home afterwards.
Two now have a chain of two moves when a zone is lost, since their successors are less even than the ring's. Both lower the busiest host. We found no fault in them.
