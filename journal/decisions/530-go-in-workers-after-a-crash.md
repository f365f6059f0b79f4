# Go in workers after a crash

## The problem

Go cannot recover from a stack overflow or `os.Exit`, and the message that caused it comes again. The quarantine noted every running call in a mapped file, rehearsed suspects in a sandbox whose results it threw away, and held what killed all the same.
That took some 4,000 lines of guesses about who was to blame, and had 13 open bugs, half of which held sound code.

The plan was one marker file: a node that did not stop in order uses workers. It had to keep two promises. One fatal message kills at most a majority of its shard's replicas, and a node finds its way back to full speed after a kill.
And a zone that returns after SIGKILL must not be slow.

## The choice

**Count deaths, and blame nobody.** A node runs code itself only while it can show that each of its shards' replicas have had fewer deaths in the last hour than make a majority. `internal/host/guard/peers.go` has the argument.

| Option | Verdict |
| --- | --- |
| The marker alone | Every replica dies once, which is more than a majority. And a zone returns at under half its speed |
| The marker, and peers are told before any vote | A zone's return then puts the whole cluster on workers |
| Tell a kill from a crash | `os.Exit` leaves no report, and running out of memory is a SIGKILL. A container's restart can look like a reboot |
| Keep the record of running calls | It is the cost in each turn, and the root of the blame |
| Count unorderly ends of sessions in the shard's log | Raft would spread that for nothing. But pauses and cuts would count, and it changes an entry's form |
| **Count deaths; a new host polls, and counts one for each silent replica** | A zone is one death in each shard, so nothing changes. The poll runs beside the fence |

- **What a worker returns is used.** So providers run there too, and nothing is ever held. But `Setup` must load the same in both. `Sandboxed()` is deleted, so that programs which differ stop compiling. Its replacement is `Node.Start`, and not a field of `App`, so that embedded nodes have it too.
- **Go's workers are not Python's.** Those take one step at a time, and Go's handlers may sleep. So the sandbox's pipes, its reading of rows and its search by groups moved to `internal/worker/goworker`, and the rest went.
- **A provider is never repeated within an attempt,** or a rate and `may_have_acted` would be wrong. The search for a culprit goes on with the call's next attempt.
- **An actor whose call has crashed a worker stays in workers until a deploy.** That is what stops a message that a client sends again after the quiet hour. Such calls have workers of their own, and their crashes do not begin the hour anew.
- **If no worker can start, code runs in the node,** unless it is known to crash. Otherwise two kills would stop a sound program for an hour.
- The places for reading bodies and the exit on endless loops stay, in shorter forms.
- The messages keep their old name and kind. A node of version 12 answers the poll with an empty history, and its warnings count as deaths. It does not learn of the newer nodes' deaths, so during an upgrade it may die once more.

## Measured

32 quiet cores, three runs of each in turn, default settings. No answer was wrong. `zone.sh 100000` was changed to SIGKILL the zone at second 6 and to start it at 13, of 30.

| | Quarantine | Workers after a crash |
| --- | --- | --- |
| Nodes that turned to workers | | 0, 0, 0 |
| After the return: the median second's p99, ms | 301, 40, 30 | 39, 28, 46 |
| Its worst second, ms | 1,589, 109, 136 | 60, 54, 385 |
| The longest wait of the run, ms | 2,769, 408, 475 | 453, 393, **778** |
| Three nodes on 12 cores, saturated, uniform keys: thousands a second | 97, 148, 167 | 152, 158, 151 |
| µs an event | 98.5, 70.4, 61.7 | 67.4, 65.6, 66.9 |

The first run of the quarantine and the last with workers lost much time to the machine's host: 34 and 13 s. The 778 ms came 15 s after the return, with no worker running, and its cause is not known.
**No gain from removing the bookkeeping shows** in these runs, and no loss: the ranges overlap.

With `--always-in-workers`, the same three nodes served 65, 65 and 69 thousand a second at 114 to 121 µs, which is 43%. One hot actor had 1,500 a second.
That was a blocking read in the worker. It kept the processor on which the call's goroutine had just been woken, and the node's timer slack made the theft take up to a millisecond. With the pipes in Go's poller, four busy cores gave 5,100 where they had given 1,900, and 28,000 in the node. That is one run each.

The four scripts of open bugs that ran real nodes all held, and were then deleted: a provider that dies of slow answers (3 deaths), a late panic beside busy handlers (3), a bad canary, and one crash beside a hungry handler.

## The price

[The review](535-a-trial-and-review-of-workers.md) has since taken losses of power out of the count.

- **Two deaths in one shard within an hour cost an hour at under half the speed,** and a busy actor far more. So it is after all nodes have lost power, and when a second zone is lost within an hour of the first one's return. The quarantine's probation lasted 10 s.
- Go's steps are not run ahead, as Python's are. That is the next gain for a busy actor in a worker.
- Actors wait while a worker's `Setup` runs. The quarantine let them run in the node meanwhile.
- A fatal message that never reaches a worker is forgotten after an hour. The quarantine remembered the call.
- A fix does not end the hour that deaths have begun.
- A node without `Isolate` has no defence any more.

## Tests that changed

The unit tests of the quarantine went with it. Those of the pipes, the rows, the series, the spinning and the report of a crash moved, with their checks.

| In `test/poison` | Now |
| --- | --- |
| `TestACallThatCrashesItsNodeIsParkedOnceAMajorityHasDied` wanted a call to stay parked until another executable | The case `call` of `TestAFatalMessageIsParkedOnceAMajorityHasDied`, which was an open bug. It has the same limit of deaths, and wants the crash shown and the call cleared |
| `TestRealCrashOfAProviderIsParked` | `TestRealCrashesOfAProviderAreParkedAndShown`, also for `log.Fatal` |
| `TestRealCrashThatNoSandboxRepeatsIsParked` needed `Sandboxed()` | None: a program can no longer ask. `TestRealCrashesAreParkedAndShown` has the overflow |
| `TestBugSandboxDecidesAnOutcome`, `AResult` and `ARead`, and `TestBugSuspectCallNeverAcquitted`, had a sandbox that differs from its node | That promise is withdrawn. `TestAfterKillsAQuietHourBringsCodeBackToTheNodes` has their killed timer and call, and `TestAllOfAnOutputTravels` the results |
| `TestHandlersWorkAsEverInTheSandbox` | `...InAWorker`. It counts 156 calls for 155, since its read runs there too |
| `TestACrowdInTheSandboxIsNotRepeatedOneByOne` | `...InAWorker...`. Its sabotage survived, since a known fatal actor no longer joins the crowd. So it also has a case with a new one |
| The open `TestBugUntoldDeathRepeats` and `TestBugLatePanicOfAProvider...` | They pass unchanged, as `TestALossOfPowerHidesNoDeath` and `TestRealPanicBehindAProvider...` |
| The simulator's open bug with `Unreported` | Every simulated death is now unreported |

`TestReadingAStateIsGuardedToo` failed once, by the order of a map: 40 reads that each hung for twice the limit outlasted its supervisor. Only handlers now get twice the time in a worker, and the test is unchanged.

The 19 sabotages of the quarantine and the sandbox became 20. Six of the sandbox's seven moved. The rest broke code that is gone.
