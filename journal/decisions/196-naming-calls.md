# The program names its calls

## The problem

A restore or a forced recovery loses turns whose calls a payment provider remembers. When the clients send those messages again, the calls
must have their old keys, or the customer pays twice. The runtime made keys from the request and from the path that had led to the call, and so
guessed which call was a repeat. Nine open bugs were wrong guesses: a deploy that changed the request's bytes, an actor with a made-up key on the way, a lost call
whose key passed to an equal one, the beats of a repeating timer. Each fix of that kind had bred the next bug. Only the program knows which calls are one.

## What was built

`actor.Named("invoice/812")` is an option of `actor.Call`. The key is a hash of the name, the service, the lineage and, unless the name is global, the actor.
Unnamed calls keep their keys. `test/callkeys` restores two backups that commit 3d76f26 made, one from each kind of lineage, and compares 124 keys. It was written
first, since the codec and the mail's rows were about to change under those keys.

## A name that is used again

| Option | Why not, or why |
| --- | --- |
| Send it again, and leave it to the service | A service may forget a key after a day. And the second sequel would get the first one's receipt, and book it twice. |
| Give the second sequel the first result | The same double booking, and every result would have to be kept for life. |
| Refuse the turn's message | Mail that is refused is lost, for a mistake in one effect. |
| Fail the turn | It would fail for ever, and hold up its sender's mail. |
| **Give the second sequel `ErrNameUsed`** | Each call still has exactly one sequel, and nothing leaves. A sequel that takes any error for "not paid" is right about this call. |

A call that ended unanswered frees its name, and hands its doubt to the next. We first meant to keep every name for good. But to ask again under the same key is the only
way for a program to learn whether a timed-out debit went through.

The sequel's turn writes the name's row. Before that the call's own timer shows that the name is taken. So a named call costs one row, as an unnamed one's counter does.
Two actors cannot see each other's rows, so a global name is only one key, and not one call.

## What to call `settle`

It collects whatever is open, so its request is no function of any name. Say that a lost turn took 500, and the restored account finds 800 open.

| Name | What happens | |
| --- | --- | --- |
| The amounts, as in `0-800` | A new key. The provider takes 1,300. | wrong |
| The client's message id | The old key, so 500. But if two lost settles now fall into one, the second's key is never reached, and its amount is taken again. | wrong |
| One call for each charge | The request is a function of the name. But `settle` is one debit to its users, and each charge would write a row more. | right, not allowed |
| The count, `debit/1` | The old key. The provider repeats its 200, and the account believes that 800 were paid. | 300 short |
| **The count, and book the receipt's amount** | The account learns that 500 were taken, and asks for 300 as `debit/2`, which may be a repeat too. It walks through the provider's books in order. | right |

So a name alone was not enough, and the provider's reply now has the amount. `TestSettlingIsRightInAnyOrderAfterLostTurns` plays six orders after each kind of loss. The simulator plays
shuffled ones under faults, against a provider that keeps books: 24 seeds of 24 balanced to the cent. On real processes, 300 accounts whose lost debit of 30 came out as 34 after a recovery did too.

**What is left.** If a repeat asks for less than the first time, and a new debit leaves before its receipt is back, both collect the difference, and the account books a credit.
One debit at a time would end that, but a debit that hangs would then delay the next, which `settle` has never done. The hold lets an operator answer the repeat first.
