# A crowd of watches failed on a sound cluster

`crowd_of_watches_fails_on_a_sound_cluster`

**Who found it.** One of our testers, in an attack on that fix.

**How it showed.** Of 2,000 watches without a position that a TypeScript client began together, about 900 failed, though three nodes had room for 3,072.

**The cause.** To [learn where a watch starts](bug-watch-skips-turns-behind-a-paused-node.md), each opened a real one at every node, and so took a place at each.

**The fix.** All three clients ask with `?peek=true`, which answers with the position, takes no place, and leaves its connection free. An earlier node ignores that, and answers as before.

**A second cause.** 74 of 2,000 still failed, because each opened a connection to every node at once. A node with `--memory 512MiB` takes 1,920, and hangs up on the rest.
On a busy machine the process also fell so far behind that hundreds of answers counted as silence.

**The second fix.** Each watch has one first node, drawn among those that are up, and its other questions are spare.

- Go and Python ask the first at once. Beyond 256 at a node, a spare question waits for up to a second. Neither had been seen to fail on real nodes.
- In TypeScript that was worse than before when a node was paused: 470 failed, against 11. There all questions take turns, 64 at a node and the first ones ahead (`asks.ts`). One that has taken 250 ms no longer counts, so a stuck shard cannot block the rest. [Since then](bug-typescript-crowd-starts-late.md) only the spare ones do, and the bug is **open again** for a machine that is short of CPU.

None of 2,000 now fails, with or without a paused node. On a busy machine half had their start after 5.6 s, against 8.2 s, and the last after 10 s, as before.

**Tests.** `TestBugAskingWhereAWatchStartsTakesNoPlace`, `TestBugCrowdOfWatchesFailsOnASoundCluster`, and "a crowd of watches" for Python and TypeScript.

**Cost.** Only in a crowd. A watch whose first node is silent can start a second later in Go and Python. In TypeScript each thousand that ask about stuck shards can delay the rest by over a second, and one whose turn has not come in 15 s fails.
Turns before its start are not shown. To be exact, watch after a read.

## What is left, on a starved machine

A TypeScript process that falls behind takes its own lateness for the nodes' silence. We tried two ways to tell them apart, with 2,000 watches on three real nodes. The process shared one core with busy loops, and each actor took a turn 10 s after the watches began.
The table has two runs of each, as watches that failed / that started too late for that turn.

| | A third of a core | A seventh of a core |
| --- | --- | --- |
| As it is | 1,434 / 324, and 1,724 / 276 | 693 / 1,307, and 1,664 / 336 |
| Wait 20 ms more at a time-out, to read what has come | 0 / 0, and 1,356 / 434 | 1,853 / 147, and 1,536 / 464 |
| Count silence in eight timers in a row, which a late process stretches | 0 / 0, twice | 0 / 2,000, twice |

The first does not help reliably. The second ends the failures, but on the slower machine every watch then missed the turn with no error, where many had been told. Neither was kept.
No timing can mend both: a node says where an actor is when the question reaches it, so a process that cannot ask in time can only fail or start late.

## The end

That last sentence was wrong: a late question can say how late it is, and the host can look back. See entry 343.

That ended only the late starts. Watches still fail on a starved machine, so the bug is **open again**: see entry 361.

Later, the slot's 250 ms proved to count the process's own work. Short of CPU, slots ran out before any answer could be heard, and each let in another question: with eight copies of the crowd's test on a core, all 16 runs had 448 or more under way. A slot now runs out in ten steps, and a busy spell uses up one. None of 16 runs failed.

**It is fixed** by [entry 562](../../decisions/562-a-crowd-waits-for-its-own-process.md): the process's own queue and lateness no longer count against a watch.
