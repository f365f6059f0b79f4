# 354. Recoveries and restores, tried on real nodes

Decisions 320, 324 and 325 changed what follows a restore or a forced recovery. A tester who had not written them followed the manual on real processes for 33 minutes, on four busy cores.

## The trial

Each bill enters a ledger by mail, and is paid in one of five ways: by the client's own turn, a timer, mail, a named call, or an actor with a random key. The provider keeps books.
A script plays the operator: it sends everything again, judges parked mail by the ledger and the books, answers the calls that are done, releases, and retries the rest.
Each bill must be paid under one key, and no entry may come twice. No more entries may be missing than `keelhaul mail` lists as lost. That is only a bound, since the script does not make up for them.

| Loss | Varied by |
| --- | --- |
| A restore of a backup that was taken under load, on three nodes | Backups of `79a1140c` and `5002eb52`; an upgrade from each under the hold; two of three nodes upgraded; `--cluster-version 12`; 3,115 held calls |
| A recovery of five nodes, which loses two disks and keeps a replica that lags | An upgrade while mail is parked, from `5002eb52`, from `79a1140c`, and by way of both; mixed nodes, and their rollback; a second recovery or a restore under the hold; an upgrade after all was settled |

In about half of the runs, nodes were killed or paused every few seconds while mail and calls were parked and released.

**46 runs held, and 8 did not.** After a recovery that had been settled, no upgrade parked anything.

| Runs | What went wrong | Whose fault |
| --- | --- | --- |
| 1 | In a mixed cluster, 10 of 400 bills were paid twice. The script counted on their calls being parked, and a host of `5002eb52` parks none. | The manual's, which now says to answer all repeats first there. Done so, that seed and two more held. |
| 2 | Bills stayed unpaid. The script took parked calls for mail, and ran `parked skip`, which drops a call and its sequel. | The script's. The manual now warns of it. |
| 4 | The script never released: it did not know the words with which the check of keys was refused. | The script's. Those cases held once it did. |
| 1 | 43 entries were missing, and the counts added up to 41. | The script's: the list said "unknown", as it must after version 11. |

Eighteen earlier reproductions about mail, calls and restores held. One needed a `mail release` between its two recoveries.
A recorded load of 40,000 turns through kills, pauses, growth and a restore held unchanged.
With forced recoveries it needs `mail release`, `calls retry --doubt key_may_differ` and `client.AnyHistory`. With those, 65,000 turns had no wrong answer, but its check of the logs objects to the new error line about a parked call.

## What was mended

| Find | Now |
| --- | --- |
| An export that failed with `Unauthorized` or `null` passed for a heading, so `calls release --keys FILE --yes` released unchecked. | A file without keys must say just `key`. Fourteen other forms of file were read rightly, or refused. |
| `keelhaul parked` did not show the doubt, by which the manual and `calls retry` tell the kinds apart. | The reason begins with it. |
| `calls check` gave an old node's 404, and told a cluster of new nodes at version 12 to upgrade them. | Both name the ways out. |
| `mail release` counted mail as applied that stays parked, since a second recovery has made its sender forget it. | It says so. The count is still too high then: a receiver's list does not show which those are. |
| The manual had an operator undo every key that stays unknown. That includes each payment from which a call was answered, up to 619 in a run. | It leaves those. |
| By reading: after a second loss, the keys "since the backup" lack those of the first, so the check would pass and the repeats be retried. | The manual says to go back to the loss before. |

Left as they are: at version 12, a new node shows every doubt of a call as `erased_answer`. And by reading, a lineage from before scopes forgets its unnamed calls' keys with the history, so older keys are listed as unknown.

## The tests that had been replaced

Four were less strict than before. All pass with the missing check put back.

- The table of lost verdicts let a retried message's call stay unpaid, if anything at all was parked.
- The retry of revived mail that had two doubts behind a gap was no longer played.
- `TestBugMailTracedBeforeTheUpgradeIsLostUnlisted` had dropped the count of untraced mail.
- The simulator accepted `needs_verdict` from a receiver that was never recovered.

Of the promises, only P136 had been reworded: see decision 355. P70 says that a parked message holds up nothing else, and its state now names the erasure and the release of calls that mail in doubt holds up.
