# An erasure is a turn

## The problem

The journal could [erase an actor](126-erasing-an-actor.md), by an aside, and nobody could ask it to. To offer that, an erasure had to be
known again on a retry, or it would erase later turns. It had to reach the feed, or no sink would learn of it. And a handler had to be able to ask for one, whole with its turn.

## The options

| | An aside, as before | A turn |
| --- | --- | --- |
| A retry | A receipt with no turn, or a position for the client to name | The id's receipt |
| The feed, watchers, history | A second kind of record in each. Readers drop a position that they have seen, and so would drop it. | A record with a flag |
| A handler's | Its turn, and then an aside that a crash could lose | One turn |
| Clients | A new request in each of three, with its own retries and no order among sends | `send("$erase")` |

We chose the turn. It takes a position, so to erase an actor that never had a turn stores its key.

We first kept the message from clients, and gave them only `DELETE`. Reading the three clients showed how much of `send` each would have to repeat. So it is a message that every type has, and the role is checked for each send.

## Pending calls

A call must finish, since its service may have acted. The aside cancelled it. Three things could become of its sequel:

- **It runs, as after `End`.** But there the programmer chose the moment. Here Parcelwise's account would show 500 cents settled of none charged, and never collect the next 500. And the sequel's body would bring erased data back.
- **It is dropped.** Then money has moved and no history says so.
- **It is skipped, in a turn that says how the call ended.** We took this one. That turn asks for another purge, for the request.

Names of calls stay used, or a service would take a new debit for the old one. Parcelwise counts its debits in its state, so after an erasure a `settle` did nothing. It now goes on to the next name.

## One turn, without a wait

The aside waited for a commit, read the disk, and took 256 timers and refusals at a time. A turn cannot wait. It lists timers and parked mail from the disk and the unsaved rows together.
Refusals are in no unsaved list, so they moved to the second stage, and readers hide them until then. An actor with more timers than a turn can cancel is erased in several requests.

## What went wrong

- An erasure that had been in doubt for longer than the retention made the gateway ask a handler that does not exist whether it has `ForgetID`. It panicked. We found that by reading, a few minutes after it was on main.
- A repeated question got `"reply": null`, with nothing to tell that from a reply that was null. The answer now says `erased`.
- The search of the files passed at first. With a secret in an index it failed: Pebble's manifest keeps the first and last key of every table that it ever had, and index values, items' keys and timers' names are in keys. A purge now renews the manifest too.
- Timers' names also lie in the agenda's keys, which no purge covered.

## Measured

`bench/erasure/run.py 600000 30000`, once, on three nodes that shared four cores with a build:

| | Time | CPU on all nodes | Written by all nodes |
| --- | --- | --- | --- |
| 600,000 payments | | 40 s | 3,275 MiB |
| 30,000 erasures, and the next 30 s | 0.9 s to acknowledge | 34 s | 401 MiB |
| The purge | 6 s | 12 s | 1,373 MiB |

63 files had erased bytes before the purge, and none after. The second stage takes a commit for each actor, and looks in 19 partitions. We have not measured a store of many gigabytes.

That was with history in Pebble. With history in sorted runs, the same script found 6 files that still had erased bytes two minutes into the purge. A purge takes 10,000 spans a round, an erasure asks for 28,
and a miscount ended the purge after its first round. No test had that many. `TestPurgeGoesOnUntilEveryRequestIsMet` now has.
Once that was fixed the purge took 45 s, 113 s of CPU and 10 GB on the three nodes, seven times as much as before. Probably each round rewrites the same large files again. We have not profiled it, or tried larger rounds.

## The simulator

Four clerks write, erase, repeat and read two actors in every run. The check `erasure` holds each answer against the erasures that were acknowledged before it, and those that had been asked for.
It caught each of six safeguards that we broke, within 18 seeds. Those actors have no mail, timers or calls, which only `test/erasure` covers.
