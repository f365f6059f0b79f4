# After a restore, a call from an actor with a made-up key is paid twice

`generated_key_pays_twice`. **Open.** A fix was [undone](bug-sole-receivers-share-a-scope.md), since it let two different calls share a key. Any fix would.

**Who found it.** One of our testers.

**How it shows.** An account started a payment for each invoice, as an actor with a random key, which called the bank. After a restore the bills came again, and ten requests had 20 keys.

**The cause.** A call's key is made from its [scope](bug-timer-name-pays-twice.md), and that has in it the key of every actor on the way.

**Why it stays.** There are two aims. A message that is sent again, and leads to the same request, should lead to the same key. And two different calls must never share a key. Where they conflict the second wins:
a payment that is made twice shows in the service's books, while one that is taken for a repeat leaves an actor believing that it has paid.

They conflict here. Let a turn mail the actor `a`, which makes a call. The turn is lost. Taken again it mails `b`, which makes an equal call.

1. If a restore lost it, `a` is gone too. The first aim wants `b` to use the key that `a` used. Nothing is left of `a`, so that key cannot depend on which of them is mailed.
2. If a forced recovery lost it, `a` may be in another shard, and live on with its call. The second aim wants `b` to use another key.

The sender could know that it has been recovered, and let keys depend on the receiver from then on. But it cannot know whom the lost turn mailed. If it mails `a` again, and the recovery has lost `a`'s turn as well,
then that call gets a new key. So programs whose keys are fixed would pay twice, to spare those that make them up. A third actor that records who has each scope would be lost to a recovery in the same way.

**Test.** `TestBugGeneratedKeyPaysTwice`, which is expected to fail.

**Meanwhile.** Make an actor's key from the message, or call from the actor that got the client's message.

## What is left

Besides the above, a call gets a new key in these cases, which are open as `restore_changes_receivers`.

1. **Several made-up keys,** or one beside a timer (`one_made_up_key_pays_twice_beside_a_timer`). The same argument holds. `TestBugRestoreChangesReceivers` and `TestBugRestoreChangesOneReceiverBesideATimer` show them.
2. **Mail that goes to and fro** another number of times, since each piece opens a scope. If mail could return into its sender's earlier scope, that would get mail from many actors.
   After a recovery no gap would show that one's turn was lost, and the next one's equal call would have its key. Poll with a question or a timer instead.

**Later.** Closed, as [entry 196](../../decisions/196-naming-calls.md) tells. The tests that are named above were replaced.
