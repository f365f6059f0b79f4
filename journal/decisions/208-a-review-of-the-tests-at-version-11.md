# A review of the tests that version 11 changed

A fault test is never loosened, and a wrong one is replaced by one as strict. This is the check of that, for all since commit 195c2a01, by a reviewer who wrote none of it.
The lists of old against new were made by script. Where a deleted test could still be built, it was run unchanged. That found the worst.

| | Before | Gone or changed when the review began |
| --- | --- | --- |
| Test functions | 2,271 | 129 names gone, 311 moved, 116 with another body |
| Lines of open bugs | 150, for 101 bugs | see below |
| Safeguards | 348 | 36 names gone |
| The simulator's seeds | | none |

## Weaker, and now open bugs

Each has its old test as the expected failure.

| Bug | Old tests | What happens now |
| --- | --- | --- |
| `wrong_vouch_revives_a_table` | Five that put old folders back, reboot and vouch | They were rewritten to use `recover --old-folders`. But after a reboot the vouch is still taken, and the table no longer leaps. All five fail. In one, 11 of 16 shards are unavailable. |
| `removed_node_plans_a_recovery` | Two in which a removed node was refused | It gets a plan. Only the plan's code stands before a second cluster. |
| `history_takes_gossips_room` | Two of a profile's size, cut by 9 and 10 bytes | The longest profile is 6 bytes over. With a name of 200 bytes, 1,049 sound replicas count as waiting. |
| `fatal_provider_kills_again` | The simulator's seeds | A provider's death there had come to leave Go's report, also for `os.Exit`. With the old, silent death, 12 more of seeds 1 to 200 fail. Seed 9 kills 7 to 10 nodes, where 3 are promised, and is now an expected failure. |
| `old_value_is_misread` | Two generated pairs | They had come to be played only in the new form. In the old they still lose a field. |

`TestFatalProviderIsContainedByHolds` allows 13 deaths an hour, which is what its author measured. It guards against worse, and the expected failures hold the old bound.

## Restored

- A large old state is read in its own time, not the handler's. The code had stayed, and its test had gone with the old writer.
- Bodies that differ must not pass for repeats: 11 pairs of the deleted `Alike`, and its long list, are now put to the digest.
  Two verdicts have turned, which no note had said: an empty list and -0 now equal an absent field. The manual says so.

## Changed limits that stand

- A full turn may take 26 MiB as it is stored, where the tests allowed 11. Mail is now stored twice, and `docs/limits.md` has the limit.
- A node has 250 to 450 series of metrics, not 150 to 350. The window is as wide.
- A call without a name that is released unseen can be paid twice, or take a lost call's key. Its open tests became tests of named calls, and a stated limit. So that bug is avoided, not fixed.
- An abandoned recovery still stops the cluster that it meets. The tests now ask that one `recover` undoes it and loses nothing.
- The audit's provider now gives a receipt when a key returns for another amount, and an account may end with that much credit. Only a debit that a restore has lost is excused, so other plans are as strict. A provider without receipts is the open bug `settle_trusts_a_bare_success`.
- A message that gains an enum has another digest, even at its zero. That is the price of a digest that outlives a renumbering, which has a new test.
- The audit no longer holds a cluster version back, and nothing tests that an entry waits for its version. The first entry of version 12 needs that test again.

## As strict

- A used id with other bytes for a retired message gets `id_unverified`: the old 404 claimed what no node knew. The tests of a careless rename gained a refusal and kept their assertions. Two tests ignore only a new field.
- Mail's tests now recover the sender in earnest. The 24 stories have the old ones' cases.
- The client's tests of stuck actors only begin one release earlier. Chaos runs ask a rebooted node for its wait in another field, and on three nodes as before.
- The other bugs that left the list have a passing test of their case, or a type that no longer starts, or a reason in [182](182-the-22-bugs-of-stored-values.md).
- Two safeguards that their tests no longer reached have new ones. That of obsolete replicas calls the store itself, so the directory's call of it is unguarded.

## Gone with their mechanisms

Tests of the gates for versions up to 10, of the stamps' writer, of mail's trails, tallies and stubs, of providers in sandboxes, and of the table's leap.

| Safeguards gone | Why |
| --- | --- |
| 16 of the old codec | Now under `values`, `frozen` and `clientjson`. Two round trips became "a leaf must come back". "Depth" lost its seed in the simulator. |
| 10 of mail after a recovery | Receivers no longer judge. `of_mail.go` guards the scan. |
| 3 of the table's leap | Deleted, at the cost above |
| 3 of rival recoveries, and 1 of a disk that was given up | Replaced by those of histories, and of a removed disk |
| 1 of the feed, 1 of views | Renamed |
| "A new entry waits for its version" | No entry needs to |

## The runner and CI

We broke things in a copy. A test fails the suite if it fails, panics, exits, deadlocks, sleeps or spins past its limit, races, or has a failing fuzz seed, and in CI if it skips.
Each of nine steps fails `.ci/run`, tried with a stub for `make`. Every old step and package still runs, and `make lint` vets what `go test` did.
A seed repeats: three runs of a whole cluster printed the same bytes, and two other seeds did not. On fresh seeds, 1,949 tests and subtests of the core and of whole clusters passed, once each.

Four holes are closed. A package with only examples was left out. A failure passed if `TestMain` exited with 0, and a skip if the output before it had no line end. The fuzzers did not run after the simulator failed.
One stays: Go reports a skip inside a bubble as a pass.

Seed 28 had outgrown the 3 GiB of a simulated run. It does not spin: on Go's own runtime it passes, and allocates 3.43 GB where it took 3.0. Half a gigabyte was copies of files at power cuts.
Those now share their bytes, and the run takes 2.88 GiB with the same trace. The limit is as it was, and the margin is small.

Not run here: the audit, the chaos runs, `make sabotage`, and the whole of `.ci/run`. Their changes were only read.
