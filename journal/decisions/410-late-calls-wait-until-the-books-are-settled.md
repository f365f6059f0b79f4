# 410. A late call waits until the books are settled

## The problem

After a restore or a recovery, a lost message is sent again. If an actor with a random key leads to its unnamed call, the call has a new key. [Decision 324](324-parking-calls-in-doubt.md) parks it if it is made under the hold.
A timer or a sequel can make it after the release, and 900 was then paid twice ([355](355-a-late-call-by-a-made-up-key.md)).

Two facts were missing: whether a service still has a key for which nobody has accounted, and whether a call comes of work that a lost turn can have done.

## The decision

Record both, from cluster version 13.

- **The table says whether the books are settled.** They are if the release knew all the services' keys, and otherwise once the operator runs `calls settle`. A bare release, by `--yes` or the API, settles nothing.
- **While they are not, a client's message gets the date of the release,** in the scope that its mail, timers and sequels carry. The release is the operator's word that resending has ended, so that work is news.

A call of any other work counts as made under the hold, and the rule of 324 parks it. The mark names its release, so it does not outlast a second loss.

## Options

| Option | Outcome |
| --- | --- |
| Park every unnamed call of mail or a timer until the books are settled | 355's choice. New traffic would wait for an operator until the last lost timer had come due. |
| Mark the work that is taken under the hold | It misses a timer that the backup has, and that first fires after the release. Nor could a host mark what an earlier release had stored. |
| **Mark the work that comes after the release, and doubt the rest** | Built. What has no mark is parked, so a host with an old table errs on the safe side. |
| Let `--yes` settle too, so that old scripts run as before | The very case of the bug would stay open by default. `restore --release-calls` does settle: that cluster opens with no hold, and its help says what may repeat. |

## Cost, and what is left

Plain use stores nothing more. Between a release and its settling, a timer or a piece of mail of new work has 8 bytes more.
A repeating timer from before the release has each unnamed call parked until then, so a script that releases with `--yes` needs a step more. `status` shows the state, and each parked call names the command.

The key itself still differs: [nothing could give it back](../bugs/calls/bug-made-up-key-changes-a-calls-key.md). A lost message that is sent again after the release counts as news, against the operator's word.

## Tests

`TestLateCallOfWorkFromBeforeTheReleaseWaitsForAnOperator` begins as the open test did. `TestNewsAfterOneReleaseIsInDoubtAfterTheNextLoss` has the second loss.
`TestKeyThatALaterRepeatDoesNotHaveStaysUnknown` needs the second payment, so its operator now settles too soon. The audit's operator settles after its release.
