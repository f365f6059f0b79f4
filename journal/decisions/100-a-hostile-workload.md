# 100. A hostile workload for the simulator and for chaos runs

## The problem

Ten thousand simulated runs and a thousand real faults had passed, and still a client could empty a cluster with well-chosen
ids, and one handler could stop a shard with a long refusal or kill every host in turn. The faults of those runs were varied,
but their messages were not. Ids were like `17.3`, bodies were tens of bytes, state was a few counters, and the one handler that could
fail did so by a short panic. No run changed the program, and none restarted a node that had died by itself. The checker could not
have judged more: its record holds a body as a struct of Parcelwise's fields.

## What was built

`test/hostile` runs beside the old workload in both the simulator and `keelhaul chaos`. [The chaos page](../../test/chaos/README.md#the-hostile-workload)
lists what it sends and the seven checks. These choices shape it.

**The message says how to misbehave.** `test/rogue` has one handler, which does what its body asks: grow the state to this size,
refuse at that length, pass this on by a timer. So every misdeed can come by every route (a client, mail, a timer, a question, a sequel,
a provider), and the bugs were in the combinations: a nil pointer as an error was harmless from a handler and fatal from a provider.

**Each hostile message has actors of its own.** Its fate is then known before it is sent, from the documents alone, and the
checker needs no search. The record keeps digests, since the bodies run to megabytes. Later messages come back to old actors, so that
state is also met by a new host and by another release.

**It draws from random streams of its own.** A seed has the same rounds of faults as before, and in chaos runs the same order of
scenarios. The course of a run does differ, as it does after any change to the code.

**A death is a fault, and so is scheduled like one.** Any fault restarts the checker's 15 s, so deaths at random times would have excused
the delays that a lone fault is there to expose. A fatal message is therefore sent to a cluster that is whole, or in the simulator during a
storm, which excuses everything anyway. It stays parked until the run ends, so that later faults give it new hosts to kill. For a like
reason no upgrade comes in a simulated run's last round: its restarts could set free what that round had left stuck.

## What it finds

On the code as it was before these bugs were mended (7df14df, with the workload added and a stand-in for `test/fatal`), seeds 1 to 40
gave 39 failures. Most ended the process and hid the rest, so seeds 1 to 100 were run again without deaths, nil errors, double panics
and `Goexit`. Then 57 failed.

| The bug | Seeds that found it | How it showed |
| --- | --- | --- |
| A panic whose value panics when printed killed the node. | 24 of 40 | The process died. |
| A provider's nil pointer as its error killed the node. | 9 of 40 | The process died. |
| `Goexit` in a handler was not parked in time, and in a provider lost the call. | 3 of 40 | `blame`, `fates` |
| A fatal message killed its hosts for ever. | 2 of 40 | 120 and 154 deaths, until the run was out of memory. |
| Forged log chunks condemned a healthy disk. | 21 of 100 | `healthy-disks`, or a node that stopped by itself. |
| State too deep to read was acknowledged. | 37 of 100 | `read-back`, `statuses`, `neighbours`, `blame` |
| A long refusal was saved whole. | At least 4 of 100 | Out of memory, copying entries and rows of 16 and 64 MiB. |
| A provider's long refusal was tried again for ever. | At least 2 of 100 | `fates` |

With one safeguard broken at a time, `make sabotage` now finds six in the simulator that it could not before:

| Broken | First seed | Checks |
| --- | --- | --- |
| The logs' key stream | 2 | `healthy-disks` |
| The limit on depth | 6 | `fates`, `blame` |
| The record of running calls | 9 | `deaths` (409 of them), and nine others |
| Repeating a crash alone | 9 | `blame`, `fates`, `calls` |
| Keeping a parked crash in the sandbox | 10 | `deaths` (4) |
| The cut of a reason | 14 | `fates`, `blame` |

It did not notice, in 50 seeds, that peers are no longer warned of a death. Each replica then dies once, and three are allowed.
Nor does it try a marshaler without an unmarshaler, or a renamed field without a migration: those are mistakes in a program's types,
and `internal/schema` has their tests.

It also found a new bug, in seed 14 of `keelhaul chaos`. After a crash, all of a handler's messages run in the sandbox, where each row
that a turn touches costs a round trip. A sound turn that put 25,000 items overran there on every try, and held up the mail behind it.
The waits for rows no longer count against the call, and the run of `make chaos` below had that fix.

## What it costs

On a busy machine, seeds 1 to 48 took 4.2 s of CPU each without the workload and 5.4 s with it. Before this and the other changes of
this part of the journal, such as a fourth round on three nodes, they took 3.1 s. Seeds 201 to 800 took 4.5 s each, and none failed.
`make chaos` took 11 minutes for 1,037 faults, on 32 cores that had other work.

A run that repeats has no garbage collector and is stopped at 3 GiB, so memory decided more than time did.

| Seeds 1 to 32, on a busy machine | CPU seconds | Mean memory | Largest |
| --- | --- | --- | --- |
| Without the workload | 2.7 to 3.0 | 537 MiB | 1,487 MiB |
| Large messages at random, some saving 8 MiB | 4.4 | 908 MiB | Out of memory |
| One large message in 80, none saving over about 1 MiB; no upgrade above five nodes; slices that double | 3.7 | 722 MiB | 1,746 MiB |

The run that failed was seed 16, which was reading a block of 8 MiB when it ran out. A row lies whole in one block of the store, and a block
larger than a shard of the cache is read and unpacked again by every seek that lands on it, whichever actor that is for. This costs a
real node time too, though no check failed for it in chaos runs. It is not mended. The limit of 3 GiB stayed, and turns that
save nearly 8 MiB come only where there is a collector: in chaos runs, and in `TestHugeTurnsUnderFaults`.

## Wrong guesses

- That a client with a time-out of 1 s would get its 500 from a handler that hangs. It did at first, but only because a node turns away a
  message that is still running. Once the handler had hung often enough to run in the sandbox, each try took 3 s and the client got 503 for ever.
  That is what the contract says, so the client now waits longer than the handler.
- That a parked call shows its sequel's body. It shows the request, and so does the turn that skips it.
- That runs still repeated. `sweep -twice` was failing already, on the addresses in logged stack traces. With those left out, 7 of 36
  seeds took two different courses. The first guess was that stack traces of varying length crossed the simulated sandbox's pipe in more or fewer
  writes; with a pipe that never blocks, 4 of 36 still did. A log of every random draw then showed timers that were due together firing in
  different orders. A `select` waits on its channels in the order of their addresses, and each timer draws its lot as it is waited on.
  The simulator's runtime now orders channels by age, and 36 of 36 repeat.
- That the cost would lie in the hostile messages. The largest single item is the simulated disk, which copies a whole file at each sync.
