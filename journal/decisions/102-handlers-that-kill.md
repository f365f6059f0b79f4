# Handlers that kill their process

## The problem

A timer whose handler overflowed the stack killed its host. The timer was not consumed, so the next host fired it
and died too, and so on for ever. A provider that returned a nil `*PayError` did the same, because the host called
`Error()` on it outside the one place that recovered from panics.

Our tests had handlers that panic and handlers that sleep, which are the failures that we had designed for. The simulator could not
have held a worse one, since all its nodes share a process.

## What can be recovered from

All of the application's code now runs inside `sandbox.Program.Run`, which turns whatever comes back into plain data while it can still
recover. Nothing outside it holds a user's error or panic value. Looking for the other doors found three more:
`runtime.Goexit` in a provider kept its slot for ever, so did a provider that ignored its context, and a read
could hang in the state's own `UnmarshalJSON`.

## What cannot

After a stack overflow, running out of memory or `os.Exit`, the only evidence is what was written before. Each call
takes a slot in a mapped file and frees it when it returns. That says what was running. It does not say which of those is to blame,
or whether any is: from inside, `os.Exit` and SIGKILL leave the same trace, and the kernel ends a process that is out of memory with SIGKILL.

| Option | Verdict |
| --- | --- |
| Park what was running at two or three deaths. | A slow handler that runs beside the culprit is at every death too, and so is a slow call to a service when somebody kills nodes. Kept only for programs that cannot have a sandbox. |
| Read Go's crash report, which names the goroutine. | There is none for `os.Exit` or for the kernel's kill. |
| Run a suspect alone in the node, after a mark in the journal. | It costs one more death, stops every other actor of the node meanwhile (10 s for a provider), and a SIGKILL during the trial still convicts. |
| Run a suspect in a child process. | Chosen. The parent sees the exit status and the crash, no node dies, and an innocent suspect simply takes its turn there. |

Only the last was built. The others fail the requirement that no innocent message is parked, whatever they would have cost.
With it a crash becomes one more way for a handler to fail, so parking, retries by each new host, and "deploying the fix is enough" needed
nothing new except that calls can now be parked too.

A dead node's peers take over within milliseconds, long before it is back to tell them anything. But once a majority of a shard's replicas are dead,
nobody can host it until one returns. So a returning node warns its replica peers before it votes, and that bounds the deaths at two of three, or three of five.

Each of these was switched off in turn (`make sabotage`), and a test in `test/poison` fails without it:

| Mechanism | Without it |
| --- | --- |
| The warning of peers | More than a majority die. |
| Suspecting a whole handler for 10 s once it was running at two deaths | 200 fatal timers, 10 ms apart, cost more than three deaths. |
| Isolating it for an hour once it has crashed a sandbox | The next such message kills again. |
| Repeating a crash in a child of its own | Innocents that shared the child are parked. |
| The crash in the parked record | After a power loss the nodes have forgotten, and the retry kills them. |

## A vote that overtook its warning

In 10,000 simulated runs, seeds 2597 and 4081 each had one message kill four of five replicas. The warning was one try, of at most a second,
after which the node voted whatever had come of it. Under resets and cuts a peer missed the warning, got the vote, became the host and ran the message.
Our tests of deaths had a sound network.

| Option | Verdict |
| --- | --- |
| Start only once every peer has answered. | A peer that is down would hold up the restart for ever. |
| Put the history in each vote. | It can be 192 KiB, there is a vote for each shard, and replication would have to carry it. |
| Send a peer no Raft message until it has answered a warning. | Chosen, and the only one built. Each message that is dropped starts another try, unless one is under way. Only that peer waits. |

`TestNoVoteOvertakesAWarning` lets restarted nodes be dialled before they can dial. What remains is a peer that is warned and then forgets, by a loss of power.

Seeds 4231 and 9106 were the tests' fault. In an upgrade an old host parked a fatal message without running it, and a new host then crashed a sandbox with it.
The `blame` check wanted the crash at the first sighting, and the simulated operator never looked into a message twice. Both now go by the first host that could run it.

## Endless loops

A handler that overruns is abandoned, since Go cannot stop a goroutine. One that loops keeps a processor, and a batch of such messages
takes them all before the first has overrun. The node is then useless and not dead. It now looks at a dump of its goroutines
after calls were abandoned, and if as many as it has processors are busy in the application at three looks in a row, it records that code as deadly and exits.

## The cost

On a busy machine, with `go test -bench . -cpu 1 ./internal/quarantine ./internal/sandbox`: a call in the node costs 181 ns more, and 302 ns on a node that remembers a
death, beside about 100 µs of CPU for an event. A call in the shared child costs 15 µs, so suspicion of a busy handler does not overload a node.
In four pairs of `make bench` around d9a56e9 the median saturation was 88,600 a second before and 90,200 after, but single runs ranged from 80,000 to 106,000. At 20,000 a second an event took 396 µs before and 387 after.

## Wrong guesses

- That suspicion of one message would do. A real bug has a thousand victims, and each would have had its own two deaths.
- That the suspicion of a whole handler should be long. Two ordinary kills of busy nodes are enough to raise it, so it ends after 10 s unless there is proof.
