# 359. Values, indexes and timers, tried on real nodes

Decisions 328, 329 and 332 to 335 changed the check of indexes, the order of timers, stored values and typed reads. A tester who had not written them ran them on real processes, on four cores of a very busy machine.

## What did not hold

- [A reply that changes before version 13 is misread](../bugs/clients/bug-reply-changes-before-version-13.md). That is a wrong answer, which the client of `5002eb52` refused.
- [A derived member fails a typed read](../bugs/values/bug-derived-member-fails-a-typed-read.md), in a program that has not changed.
- P194 still said, with no limit, that an index answers at once after a restart, a restore or a recovery. Under another executable it no longer does, and its row now says so.

## The trial

It took 22 minutes. One program had `shopspring/decimal`, a decimal without binary methods, `net.IP`, an omitted enum, and marshalers that add a member, write a list, or read the clock.
Go clients sent, read and repeated, and checked each value. We compared addresses and the second decimal by their text, so not their lengths or last zeros.

| Run | What we saw |
| --- | --- |
| Unchanged from `5002eb52`, back, and on to version 13; then plain fields added, rolled back and added again; then kills. 87 restarts. | About 118,000 rounds by clients of three builds had no wrong value. No count of 8,434 was wrong. |
| Up to about 400 timers an actor, replaced, cancelled and chained, through kills, pauses and stops of all nodes. 71 rounds. | 240,106 fired. None was lost, doubled, early or out of order. |
| An index's function changed under one version, in deploys with kills and pauses. 49 deploys. | No count was wrong. Those of the changed index were judged only once all nodes had one build. |
| The same while three nodes grew to six, and 8 shards split into 32. Ten times. | The same. |
| A function that panics or hangs on one state | `status --check` passed, and sends went on. That index alone gave 503, and a panic's named the actor. |
| A function that takes 20 ms, for 3,000 actors | `status --check` passed after 73 s, the shards then went back, and no query got 503. |
| 22 earlier reproductions on values, indexes and timers | 21 held. One case of `clock_member_hides_list_field` could not be set up, twice: the balancer moved nothing. |

## Seen, and left

- With the slow function and 8,000 actors, a node was handed a shard after 53 s, and queries then got 503, "has done 0%". A starved leader does not wait for its heir's check, which would explain it. We did not confirm that.
- While a node checks its indexes, `status` calls it behind and its shards under-replicated, and does not say why.
- Five seconds after a deploy of the function that hangs, the error was still "being built", "100%", with no actor's name. We did not wait longer.
- After a rollback, a first reply with the added field cannot be read by an older client. The client of `5002eb52` fails there too.

## The replaced tests

We read the tests that those decisions replaced against their diffs. `TestChainsKeepTheirOrderAfterAnOutage` stood for a run that killed the nodes, but kept its host. It now also moves to another.
`TestReplyHidesNoMoveBetweenOmittedFields` had gone with the client's check, and the gate's tests cover that only from version 13. That is the first bug above. The others are as strict.
