# Kafka sources that do not guess

**The problem.** Five known wrong answers of sources were left at `5002eb52`. Two had tests, and three were known by reading.
In each, the source lacked a fact and went on as if it had it. Earlier fixes had narrowed the guesses (`own_from`, a check of the pairs in one file), and each left a case.

| What a source did not know | It assumed | Now |
| --- | --- | --- |
| Whether a source in another file gives the same ids | No | `ids` has no default, so the operator says it |
| Whether a refusal's letter has been written and put back before | Not if `dead_letters` lacks it | Every copy has the same `keelhaul-retry-id`, a digest of the refused id |
| Which source a letter of `79a1140c` is for | For all | It goes back to `dead_letters`, still unnamed, until it has `keelhaul-read-by` |
| Which cluster it last fed, and all of that one's restores | The same, and none but the dated | `resume TIME` is refused. `GET /v1/cluster` has `all_breaks_dated`, and the ledger keeps it |

**Options that were not taken.** None was timed: the path of an ordinary record gains only a few looks at its headers.

- *Own ids as the default.* Every record that is read again would count again, in each source that has run.
- *The retry's id in `keelhaul-id`.* Older connectors would understand it, but the manual told users to remove that header, and those who still do would keep the bug.
- *To stop reading `dead_letters` before a letter is written,* since copies are now harmless. Two sources would then answer each other's letters for ever under a script that puts all back.
- *To name the letter that is written for an unnamed one.* Each source writes one, and to put both back would count the record in both.
- *To trust two histories that share a dated restore,* whatever came before it. That is sound unless the table has dropped a later date, which would take a second fact from the cluster. It would give `resume TIME` back to a cluster with an old restore.

**Found on the way.**

- `ids: own` did nothing for a message with `IDFrom`, so two files could still lose a record though both said `own`. That is now refused, and the check of pairs is gone. Two sources that each mix such messages with others can no longer be told apart.
- A replay took an unnamed refusal's letter for its own, and passed over the record. If the letter was another source's, that lost it. The record now becomes a letter that says so.
- The letter for a named letter of `79a1140c` got a `keelhaul-first-id` that was a guess. It now has none, and other sources pass over it.

**Letters of `5002eb52`** have no id for their retry. To derive one as the letter is read would count it again if that release had read it under its place, and had not committed. So it is not applied, and gets a new letter with the derived id.

**A table that `5002eb52` founded from a backup of version 11** does not show whether that backup's cluster had been restored. We first thought to count its dates against its epoch, but two recoveries can make up for a hidden restore.
So a backup of version 13 says whether all its breaks are dated, and the restored table keeps that. Without that word, only the epoch of a first restore shows that there were none. A cluster that `5002eb52` restored twice must now resume from `oldest`.

**Tests.** `letters_test.go` and `resume_test.go` in `connect/test`. The new ones fail with the connector of `5002eb52`.
