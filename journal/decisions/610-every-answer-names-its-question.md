# Every answer names its question

## The problem

A worker's answers were matched to steps, and results to queries, by their order in a pipe. One exception between a query and its result shifted that order for good, and actors saved each other's states.
Such an exception can come at any line: from a signal's handler, a deep recursion, or a time-out of `node:vm`, which runs no `finally`.

## The choice

| Defence | What it stops |
| --- | --- |
| Frames, answers and queries have numbers, and both ends check them | Any shift, whatever its cause, even in a library that we did not write |
| A flag is set before a query's first byte, and only its own result clears it. A step that ends with it set ends the worker | Half a frame in a pipe, whose remains might read as a length |
| A turn has its own numbers and a lock, and closes with its handler | Threads, and a turn that is kept. These would send the right numbers |
| A turn has one list of effects, and a count of those that the node has seen | An exception between two lists, after which a read missed the turn's own write |

| Option, not built | Why not |
| --- | --- |
| Read the late result and go on | An exception can come between a `read` and the addition of its length. Nobody then knows where the next frame begins |
| Datagrams, which are whole or absent | A frame may have 64 MiB, and macOS has no `SOCK_SEQPACKET` for local sockets |

## The evidence

The tests interrupt a read at each line of the real libraries, with each actor's key in its items. In Python the worker went on after 26 interruptions and ended at 14; in TypeScript, 12 and 19. No actor saw another's data.
