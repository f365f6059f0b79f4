# After a restore, a call from an actor with a made-up key was paid twice

`generated_key_pays_twice`. It is fixed for one such actor at a time, and **open** for several, as `restore_changes_receivers`.

**Who found it.** One of our testers.

**How it showed.** An account started a payment for each invoice, as an actor with a random key, which called the bank. After a restore the bills came again, and ten requests had 20 keys.

**The cause.** The receiver's key went into the mail's cause, and so into the call's key.

**The fix.** Keys are made from [scopes](bug-timer-name-pays-twice.md). Two actors must have different scopes, since they may make equal calls and cannot ask each other. But one of them needs no name.
The first receiver of a type and message from a scope gets a scope without its key, if it is the only one in its turn. That holds only while the scope's turns follow one another in a single line.
Once a turn has left two timers, sequels or calls, timing may decide who is first, and all receivers go by their keys, which is right for fixed ones.

**Test.** `TestBugGeneratedKeyPaysTwice`, `TestNoTwoActorsHaveOneScope`, and the generated workflows.

**Cost.** That of scopes. And one case that was right is now wrong: see the second below. It cannot be told from the bug, which charged every customer twice with no change of state, and so was the worse.

## What is left

The runtime cannot know whether a key was made up. In each of these a call gets a new key when its message is sent again, because the other choice lets two calls share one.

1. **Several made-up keys** in one turn, or one after the scope has forked. Receivers could be known by rank. But let a lost turn have sent to `a` and `b`, of which only `b` got its mail and paid, and let it now send to `b` and `c`.
   Then `c` has the rank that `b` had, and its equal call is never paid. It would also break fixed keys whose bodies sort otherwise.
2. **A receiver that was the only one and now is not,** or the reverse; likewise if its scope forks in one play and not in the other. For the fix, the only receiver must have one scope whether it is `a` or `b`.
   Together they must have two. So for one of them it changes.
3. **Mail that goes to and fro** another number of times, since each piece opens a scope. If mail could return into its sender's earlier scope, that would get mail from many actors.
   After a recovery no gap would show that one's turn was lost, and the next one's equal call would have its key.

To avoid them, make an actor's key from the message, poll with a question or a timer, or call from the actor that got the client's message. `TestBugRestoreChangesReceivers` and `TestBugRestoreLeavesOneReceiverOfTwo` show the first two.
One of our testers found that the documents called a single made-up key safe even after a fork (`one_made_up_key_pays_twice_beside_a_timer`). `TestBugRestoreChangesOneReceiverBesideATimer` shows that it is not.

The fix also has a price the other way. If a turn that is taken again picks another *fixed* key, that receiver has the first one's scope, and their equal calls have one key.
After a forced recovery both may live on. It cannot be told from a key that is made up, and is open as `sole_receivers_share_a_scope` (`TestBugSoleReceiversShareAScope`).
