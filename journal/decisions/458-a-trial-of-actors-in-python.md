# A trial of actors in Python

## The problem

[Actors in Python](430-actors-in-python.md) had been tried only by their author. They were tried again from the manual, with other models, for a lost or misread value, a double effect, or a traceback at a client.

## What was found

About 40 types were put through a turn and read back by the next, with odd bodies for each. [The generated models](431-two-decoders.md) could see none of these, since they compare by equality, within one process.

| Finding | Choice |
| --- | --- |
| The node sorts a `dict`. But a step that follows in the same frame began from Python's copy, in the order of insertion. So a handler saw one order on a busy actor, and another on an idle one or in a test | The library sorts as the node does, in types that have a dictionary. To keep the order of insertion would take a stored type other than Go's map |
| An `OrderedDict` came back sorted, and a `deque` without its limit. Both passed the check, which reads the copy before the node has it, or by `==` | They stop the program at its start, and so does `defaultdict` |
| A default set of enums, or a set within a default model, had another order in each process. Workers then declare different types, which a node refuses | Defaults are sorted |
| A time in the hour that its zone repeats failed its turn, at every retry. To Python it equals no time of another zone | A copy that is unequal is compared again part by part, and times by their text |

Three differences stay, and the manual now has them:

- To pydantic every field is set, so `exclude_unset` leaves nothing out. A stored message does not say which fields its sender gave.
- A zero that Go's `omitempty` leaves out takes Python's default. That is what the tag means to the codec too, when an `int` becomes a pointer.
- A time keeps its offset, and loses its zone.

## What held

Three nodes on four busy cores took fees from 32 senders, on uneven keys. Each fee had a decimal, a float of random bits, a 64-bit integer, a time, control characters and any JSON. It made an item and mail, and three in ten a timer, a question and a call too.
One in eleven was refused after all that, and one in five sent again. One node's program had started a thread.

Every 3 to 6 s a node was killed, or some or all of its workers were killed or paused. Other messages exited, hung, leaked, overflowed the stack and raised tracebacks.
Meanwhile a release that added a field rolled out, back and out again. Then one with a migration did, and was rolled back once on its first node.

| Run | Faults and restarts | Answers of 200 | Calls | Wrong replies, totals or keys |
| --- | --- | --- | --- | --- |
| 3 minutes, before the fixes | 26 | 57,057 | 12,205 | 0 |
| 5 minutes | 47 | 145,280 | 30,953 | 0 |
| 2 minutes | 21 | 71,051 | 15,135 | 0 |

No traceback reached a client. In the last two runs the handler also asserted that its `dict` was sorted. That failed 157 times in the second, all on one node, which had started while a rebase had the library without the fix. The third had a copy of the library, and no such failure.

`dev` came back from a refused release and from a syntax error with its data. Go called a provider in Python, which is now a test. Import, export and backup worked.
The library's tests pass on Python 3.10 with pydantic 2.12.0, and on Python 3.14.

## On 12 quiet cores

`SERVER_CPUS=0-11 LOAD_CPUS=16-23 SECS=3 bench/peers/run.sh keelhaul client:uniform client:hot`, three rounds in turn. No answer was wrong.

| | Thousands a second | µs of CPU an event |
| --- | --- | --- |
| Go before workers (`f10b3746`), uniform keys | 117, 221, 221 | 92, 50, 50 |
| Go with them (`ca6d2825`) | 168, 207, 209 | 62, 54, 54 |
| Python, uniform keys | 81, 79, 78 | 94, 95, 98 |
| Python, one hot actor | 23, 23, 20 | 83, 77, 85 |

Python has 38% of Go's rate in the later rounds, and the aim was half. Its p99 was 0.4 s, and Go's 0.1. The hot actor did not fall to 6,000.

**That a Go program pays nothing is not shown.** After the first round, which was slow for both, it was 6% slower in both rounds, and the cause is not known.
Its path has one more test for nil. The compiler moves no more of its variables to the heap, and a job stays in its size class, at 552 bytes from 544. The runs were short, and always in one order: repeat them for longer, in both.

## What is left

- What it costs to sort dictionaries is unknown. Restate was not run on 12 cores.
- A node exits, and says why, if a worker is killed while the node is starting.
- The worker for providers is started from the files. If those have new types, a node that has no such worker fails its attempts until it is restarted.
- An attribute that a dataclass does not declare is not saved. Only mypy says so.
