# After a restore, a call behind a timer with a made-up name was paid twice

`timer_name_pays_twice`. It is fixed in clusters that are founded with cluster version 7, and **open** in older ones, as `old_lineage_keys_follow_the_path`.

**Who found it.** One of our testers.

**How it showed.** A handler set a timer for each invoice, and named it after its turn's position. The timer's turn called the bank. After a restore the bills were sent again, in the same order, and the positions came out otherwise.
Ten requests reached the bank under 19 keys.

**The cause.** A key was made from [its turn's cause](../recovery/bug-restore-pays-twice.md), a digest of the whole path from the client's message: each timer's name, each receiver's key, and so the number of steps.
None of those need come out the same. [Polling](bug-polling-before-a-call-pays-twice.md), [made-up keys](bug-generated-key-pays-twice.md) and [repeated mail](../mail/bug-recovery-repeats-mail-of-named-timer.md) show the same mistake.

**The fix.** Beside its cause a turn has a *scope*, which is the work that one actor does for one client's message (`internal/journal/scope.go`). Timers, sequels and mail to the actor itself stay in it.
All mail of one name from a scope to another actor opens one scope there. A key is made from the scope, the service, the request, and the number of equal calls that the scope has made.
A scope belongs to one actor, which keeps that count in a row, so two calls never have one key. A restore takes the row back with the turns.

A receiver that a forced recovery has set back would count again from too low, and give a new piece's call the key of a lost piece's. So mail is numbered within its scope, and a receiver that sees a gap goes on in a new scope, [once an operator has said where the new mail begins](../recovery/bug-redelivered-mail-pays-twice-after-recovery.md).

**Not taken.** *One count for the whole message,* kept by one actor that every caller asks. That alone would serve any path. But each call would wait for another shard, and after a recovery of that shard two living actors could be given one number.

**Test.** `TestBugTimerNamePaysTwice`, `TestReceiverThatHasLostMailGoesOnInANewScope`, `TestNoTwoActorsHaveOneScope`, `TestTurnsFromBeforeScopesKeepTheirKeys`.
`TestGeneratedWorkflowsKeepTheirKeysThroughARestore` and `TestGeneratedWorkflowsGoOnFromABackup` each draw 60 workflows of timers, polls, questions, calls, fan-out and made-up names of timers, with many equal requests, and play them again at another pace.

**Cost.** Cluster version 7. A timer or a piece of mail takes about 22 bytes more while it waits. Each different request of a scope leaves a row for the actor's life, of about 25 bytes and its address, and takes a look-up. The time is not measured.

## What is left

**Older clusters keep their keys,** and so do those that are restored from them. A client may send again at any time, and nothing that outlives a lost turn says under which version it was taken.
So whenever the keys changed, a message from just before would pay twice, even on a path with fixed names. We thought of changing at the first backup after the upgrade, which only moves that moment to the restore of an earlier backup.
The choice is therefore made when a cluster is founded, and is written in its lineage's lowest bit, which the commands of earlier releases carry too. A call that a client's message makes in its own turn has the same key either way, and Parcelwise makes no others.
`TestBugOldLineageKeysFollowThePath` shows it.

A recorded moment of change does not help, wherever it is put. A backup or a replica from after it is safe, since all that it can lose had the new keys. But take one from before it, and a message that the cluster took
either just before the moment or just after. The restored cluster has the same bytes in both cases, and the service has the old key in one and the new in the other. So one of them pays twice, with fixed names too.
Nor can the two keys be made equal for fixed names, since the old has the names in it and the new must not. That would spare programs that make names up at the cost of all that call from a timer or from mail.

**A call that a recovery has lost counts as its scope's next equal call,** whichever turn makes that. It is the same message and the same request, and the actor's books then agree with the service's, as for [beats](../recovery/bug-restore-repeats-beats.md).
But if the first is not made again, the program may have meant two calls, and they have one key. A restore does the same.
It is open as `lost_call_passes_its_key_on`, which `TestBugLostCallPassesItsKeyOn` shows: a timer `deposit` asks for 10 cents, its turn is lost, and in the second play only a timer `rent` asks for 10 cents.

No key that outlasts a restore can avoid that. After the restore nothing is left of the first play, so a key can depend only on the play that makes it. Now take two programs:

| | First play | Second play | The keys must |
| --- | --- | --- | --- |
| One payment, behind a timer whose name varies | timer `x` asks for 10 | timer `y` asks for 10 | be equal |
| A deposit or a rent, as the state has it | timer `x` asks for 10 | timer `y` asks for 10 | differ |

The runtime sees the same of both. Putting the name back into the key pays twice in the first row, and does not close the second: that program may call both timers `x`, or choose in the client's own turn, and then
has one key under [the old keys](../recovery/bug-restore-pays-twice.md) too. Only a random key closes it, and then every call that is made again pays twice.

So the runtime has to say what one call is. It is the nth equal request that one actor makes for one client's message. Two calls that the cluster's history has side by side never have one key, and
[where that is at stake it comes first](bug-generated-key-pays-twice.md). Here the history has one call, the service has carried out one, and the requests are equal to the byte. A request that says what it is for is safe.

**What a shared key can cost here.** Say that the lost play made m equal calls in a scope, and the second makes n. They have the first m and the first n keys of one series, so the service has carried out the larger of m and n.
That is never fewer than the actor has booked, which is the harm that distinct keys are there to prevent. In the test the actor books 10 cents and the bank has taken 10. With the timer's name in the key the bank would have taken 20, of which no actor knows 10.
What remains is that the second call gets the first one's answer. And names can no longer be put back for a cluster that exists: that is a change of keys, and pays twice as above.
