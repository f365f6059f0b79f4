# One hot actor

An actor's turns are serial, so its rate is one over what its lane spends on each. The goal is 100,000 a second, or 10 µs. **It is missed.**

| `keelhaul bench --random-ids --distribution hot`, thousands a second | Without | With |
| --- | --- | --- |
| Ids looked up beside the lane, on four busy cores, once | 29.1 | 35.2 |
| Recalled messages go first, likewise | 35.9 | 41.6 |
| Both, on 32 quiet cores | 26.9, 24.0, 20.8 | 41.4, 34.9, 39.5 |

[Entry 247](247-the-new-engine-measured.md) had 42 before either, on another machine and an earlier commit. We have not found out why the baseline is now lower. A handler that only counts, with no order among its messages, went from 65-70 to 78-89.

## Looking ids up beside the lane

To find a random id new took a third of the lane's time, nearly all in cache misses of the memtable.

| Option | |
| --- | --- |
| Look at admission, on the request's goroutine | The answer is stale by the turn, if a copy is saved meanwhile. It would take a set of all ids in the mailbox, for every actor. |
| A filter of the actor's own | It would have to be built from all the ids that it has ever had. |
| The lane lists its next 512 ids, and another goroutine looks | Built. A turn strikes off what it writes, so a row that is still listed and was found absent is absent. No turn waits for the look. |

It costs other actors one counter, and serves the first mail of each sender too. Cold heads are still read in the lane: on nine machines with a tenth of events cold, that was 2.8% of the CPU.

## A chain that never caught up

With that, a third of the look-ups were still the lane's own. The client chains an actor's messages, and its requests sometimes overtake each other. A message that had waited for its predecessor went to the back of the mailbox.
So all its successors were screened before it, and were postponed too, each with a timer. They came back one at a time, in batches of one turn, while more arrived. Such a message now goes first.

## What is left

A turn takes the lane 14 µs on the busy cores, where it took 26. Two fifths are the handler with its decoding and encoding, and a third the record; nothing in those stands out.
Decoding the message and its digest beside the lane too would save about a tenth, but would run users' unmarshalers outside a turn.
