# Breaking the safeguards

A fault test that has never failed may be unable to. `make sabotage` breaks
twenty safeguards, one at a time, and demands that something notices each.

## How

- *Build tags or hooks* would leave the sabotage in the production sources, one
  flag away from a release.
- *One overlay and one build for each* leaves nothing, but relinks the simulator
  twenty times.
- *One overlay with a switch on each safeguard.* Chosen. The compiler is shown
  edited copies, and an environment variable picks what is broken. The same
  binaries with nothing broken are the control, so a test or a seed that fails
  anyway proves nothing and fails the run.

An edit is a piece of text that must occur exactly once. An ordinary test checks
that, and it earned its keep before it was first committed: a change to the
journal and the host had moved three of them.

## What notices

Each has a test that aims at it; the command prints its name. The harder question
is whether clients can tell, in the simulator. A run counts only if the checker
names a promise, not if a node merely crashes.

| Broken | First seed | Checks violated |
| --- | --- | --- |
| Id record | 1 | exactly-once, linearizable, resumption |
| Reply after the commit | 1 | exactly-once, fees, committed, linearizable, timers, resumption |
| Duplicate's answer after the commit | 1 | exactly-once, committed, linearizable, resumption |
| Mail after the commit | 1 | fees |
| Mail numbers: no repeat | 1 | fees, order |
| Wait for the predecessor | 1 | order |
| A timer's turn deletes it | 1 | timers |
| Read barrier | 1 | linearizable |
| Sync before the acknowledgement | 10 | exactly-once, committed, linearizable |
| Disk identity | 57 | fees, resumption |
| Old disk: the witnesses | 67 | fees |
| Majority lease | 167 | minority |

Any change to the code changes a seed's interleaving. On later commits the read
barrier needed seed 12 and then 54, the disk identity 67 and then 174, and seed 67
no longer showed the witnesses' absence. So the command searches on from a known
seed. With the search for the disk identity it took 6 minutes, four at a time on
an overloaded machine, so that and the witnesses are simulated only with `-all`.

## What the simulator does not notice

| Broken | Runs | Our explanation |
| --- | --- | --- |
| Token check | 40 | The host is the Raft leader and proposals are never forwarded, so Raft's terms turn a deposed host away first. |
| Position check; predecessor check | 40 each | One host's turns reach the log in order, and none commits after one that did not. |
| Mail numbers: no gap | 40 | The relay always starts at its oldest mail. A gap needs a handler that fails. |
| Old disk: the leader's word | 40 | The witnesses come first. |
| Sync before the vote | 40 | It needs a restart between two ballots of one term. |
| A timer is due at its turn | 40 | The clock must step while the timer is in a mailbox. |
| No denial after a doubtful try | 300 | It needs a failover, and then a rejection by the new host. |

Most of these are second lines of defence, and their tests reach them by playing
a host that misbehaves. The last three are first lines that the simulator reaches
too rarely or never, and so is the lease, at one run in 167. For those a long
clean sweep is weak evidence, and the aimed test is what counts. Two had none:
`TestVoteSurvivesLossOfPower` and `TestQueuedTimerWaitsIfTheClockStepsBack` are new.

We left out the check that a firing names the position that set its timer. Without
it, a stale firing finds the timer that replaced its own, and fires that only if it is due,
which is right anyway.

## Teaching the checker two more

Two planted mistakes got past it: a 425 from a host that had been replaced, and a watcher that is
not woken. Each needed a rule, and also a load that would meet it.

- **A 425 or a 500 is a read.** It is stale if the turn that it denies had been shown before the request. The old host
  lasts about a second, and answers only a request whose time-out is shorter. So a probe has a predecessor acknowledged, and
  at once asks every node, with 40 ms to spare. That found nothing in 100 runs, though the histories had stale 425s: under virtual
  time the request began at the very instant of the acknowledgement, which is not *after* it. With a pause of 1 ms, seed 1 shows it.
- **A missed wake-up heals itself,** by the actor's next turn, or when the gateway looks again after three quarters of the
  watcher's time-out. The probe therefore has an actor to itself, and asks for 30 s, so that a miss costs more than the 15 s allowed.
  Seed 2 shows a bell that never rings, and seed 3 showed one that only a timer's turn forgets. A miss that a failover covers up in time still passes.

Parking had been in no fault run, since no handler of Parcelwise fails. A *desk's* does, on request, and a probe plays the operator.
The simulator parks after 1 s in place of 15, or its faults would rarely find anything parked. Seed 1 shows mail that passes a
parked message, and a message that stays listed after its turn.
