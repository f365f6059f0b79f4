# After a forced recovery, the calls of two actors had one key

`sole_receivers_share_a_scope`. It was in no release.

**Who found it.** One of our testers.

**How it showed.** A turn mailed one actor, which called a service. A forced recovery lost the turn, and taken again it mailed another. Both actors lived on, their equal calls had one key, and the service carried out only one.

**The cause.** To fix [`generated_key_pays_twice`](bug-generated-key-pays-twice.md), a turn's only receiver of some kind of mail got a [scope](bug-timer-name-pays-twice.md) that left out its key.
That was a guess that the key had been made up. It also changed the scope of a receiver with a fixed key, if that was the only one in one play and not in the other, and so paid twice.

**The fix.** The exception is gone. A scope always has its actor's key in it (`internal/journal/scope.go`).

**Test.** `TestBugSoleReceiversShareAScope` and `TestBugRestoreLeavesOneReceiverOfTwo`.

**Cost.** `generated_key_pays_twice` is open again, and its entry shows why both cannot be fixed. After a recovery, mail by way of one actor with a made-up key was applied twice again, until it was [known by its trail](../mail/bug-recovery-repeats-mail-behind-made-up-keys.md).
