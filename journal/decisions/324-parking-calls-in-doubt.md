# 324. A call that may be wrong either way is parked

## The problem

Six open bugs had one shape. A fact about a call or a receipt was never recorded, the code assumed one answer, and a test showed the past in which that was wrong.

| Missing fact | The guess | What went wrong |
| --- | --- | --- |
| Did a lost turn make this unnamed call by another path? | No | 900 was paid twice, by way of an actor with a random key. |
| Which key did a lost retry of parked mail give its call? | This one | One payment had two keys. |
| Was the actor erased after version 11 left its name in doubt? | No | A debit of 900 got the receipt of an old one of 300. |
| When did a hold of version 11 begin? | At time 0 | An expired call left. |
| Were calls held in a backup of version 11? | No | A call timed out early. |
| Did a turn of version 11 erase? | No | Its repeat erased later turns. |

The opposite guess only moves each bug. `ErrNameUsed` for an old name, for one, has Parcelwise pay again under its next name.

## The decision

The host parks such a call, says why, and an operator answers it from the service's books or retries it. `journal.DoubtsOf` has all the rules. It runs just before an attempt.

- **`key_may_differ`.** The call has no name, was made under a hold, and not by a client's own turn. This also covers the retry of revived mail, since every recovery begins a hold, and `calls release` is refused while doubtful mail is parked.
- **`old_name`.** Its name's row is in doubt, and has no position. A skip keeps that row as it is, or the next call would leave unasked.
- **`undated_hold`.** Its deadline has passed by the dated holds, and an undated one may have paused it. The deadline is dropped when the call is parked. A restore of a version 11 backup assumes such a hold only if that cluster had had a loss.

A receipt is no call, and can simply stay. Each shard notes the token from which its receipts say whether they erased. Below it, a receipt without a reply outlasts `KeepIDsAfterEnd`. Backups carry the token.

## Options

| Option | Outcome |
| --- | --- |
| Store the reason in the call, when its turn is taken | Not built. It misses calls that the last release has made, and those made during the upgrade, when no new field may be written. A retry would also need a check so as to vouch for no erasure. |
| **Read the doubts from the rows before the first attempt** | Built. It needs no new field in a call. An ordinary call reads nothing more. One with a global name, or a name in doubt, reads one row. |
| Tell a client's own turn by its scope | A wrong guess: a scope's id depends on the message's body, and cannot be derived from its root. The history's record says it. If that has expired, the call is parked. |
| Keep "from time 0" as the latest deadline, and park only until then | Not built. Nothing would be wrong, but a deadline of 30 s would leave an operator 30 s. |
| Put the receipts' token in a row of each slice, so that backups have it for free | Not built. It adds 16,384 rows to every cluster, which each new host reads past. |
| Mark each new receipt | Not built: two bytes for every id, for ever. |
| Let the command give up at once on doubtful mail | Undone. Released mail takes seconds to have its turns, so `mail release && calls release` would fail by chance. |
| Leave `restore --release-calls` as two steps | It parked 3 of 616 calls in `TestGeneratedWorkflowsGoOnFromABackup`, whose timers fired between the steps. The cluster now opens with its calls released. |

## Cost, and what is left

Plain use pays nothing. After a loss an operator has one more command, `calls retry --doubt key_may_differ`. A release now needs every shard to answer.
Ids without a reply from before version 13 stay for good, even in a cluster that was founded at 12, since nothing records that.

A call that is made after the release is not parked, even if a timer that was set under the hold makes it. A mark on the timer would pass to all that follows it, and park a repeating timer's calls for ever.
The lost call's key then stays unknown, and [`calls check`](325-checking-the-books-against-the-calls.md) lists it before the release.
