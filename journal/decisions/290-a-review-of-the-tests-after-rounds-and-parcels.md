# A review of the tests after rounds and parcels

A changed test must be as strict as before. So a reviewer who had written none of it read each test, checker, simulator setting and safeguard that was changed or deleted since `35cdc63a`, and the tests of each closed bug.
**No change had hidden a failure, and no bug was reopened.** Four checks had become weaker.

| What was weaker | Now | What that showed |
| --- | --- | --- |
| States moved to the sorted runs, but replication's tests moved their rows to a kind that stays in Pebble, since the rig could not slow the runs. So the tests of slow and full disks no longer met the code that keeps large states. | The rig slows merges and staged runs too. All those tests use the runs, and those of slow or full disks, and the basic ones of snapshots and splits, use both stores. | All pass. One gave up at first, since it looked for a staged run in the folder for tables. |
| A burst from 250,000 senders on three real nodes had been replaced by one from 6,000 on one host in virtual time. | The script is back unchanged, in `make promises`. | A second letter waited 0.1 s, and 0.2 s beside failing mail, of the 15 s allowed. One run each. |
| The connector's tests dropped every tombstone with the key `/`, in any topic. | They allow one a partition for each mending that a connector has logged, and none unless the test kills its broker. | The drill passes. So do six aimed kills, one of which left a transaction hanging. |
| The safeguard "no shard goes back to a node that is catching up" could be broken unnoticed. We think that catching up had become too quick for its test. | The node misses four times as much. | It is caught ten times of ten. Replication's 63 other safeguards are caught with the rows in the runs. |

## Changes that stand

- `large_actor_waits_for_its_like` has a harder workload, and its old one is a passing test.
- Each case of `old_value_is_misread` is now refused, unless the program declares its marshalers unchanged. A false declaration is a stated limit, whose test shows two pasts with the same bytes. Of the ten old cases, three have such a proof of their own.
- `TestCallAfterAnErasedAnswerWaitsForAnOperator` lost a step that required the very behaviour which paid twice. A new test requires the opposite.
- The drawn recoveries' operator reads `awaits_vouch`, as the manual says. Its draws and checks are the same.
- `TestBugHealthyWithMajorityInOneZone` sets `RepairAfter`, so that repair still begins after a minute.
- `TestRowsAreThoseOfAPlainMap` no longer waits for the flusher whose part it plays. Its draws and checks are the same.
- The drill's rolling deploy waits for `/readyz?caught_up=true`, as the Kubernetes manifest always did.

The 34 other new safeguards are caught too. The scripts of `waiting_repeats_starve_other_tokens` and `clients_keep_to_the_first_address_of_a_name` held in one run each.
Two scripts of fixed bugs are now in `make promises`, which CI does not run. Each has a smaller test that it does run.

## Besides

Two pieces of repeated test code were folded; a search for runs of six like lines found no repeated logic in the runtime. The console and the dashboard called a count "actors in memory" that leaves out the packed ones, and now call it active.
[The cost of a turn](../../docs/actors.md#collections) was measured again: a kB of state takes 6 to 14 µs, where JSON took 30 to 45 on another machine.
