# A replayed erasure pays twice

Take a backup. Charge an account fees of 500 and 300, settle it, and erase it. Restore, and send all four again, with the second fee last. That keeps each actor's order, since
fees go to shipments. Release the calls, and settle once more. The provider had then taken 1,100 for fees of 800. A forced recovery did the same.

## The cause

Parcelwise lets a replay divide the fees among its debits in any way, because a repeated debit's receipt says what the provider took the first time. Here `debit/1` asks for 500, and its receipt says 800.
But the erasure has dropped the debit's sequel, so nothing books that. The fee of 300 finds the zero state, and goes out as `debit/2`, a key that the provider has never seen.

On three real nodes, with fees of 100 and 20, the provider took 140. It took 120 with no erasure, and with the erasure sent last.

The kind is wider than that test. If the calls are released first, the receipt is booked, and the erasure then takes the credit of 300 with the state. A `settle` between the erasure and the release
makes `debit/2` before `debit/1` has any answer. And a handler's `t.Erase()` does what a client's does. In each, an erasure destroys the only news of what a lost call did.

## The options

Only the last was built.

| Option | Against it |
| --- | --- |
| Run the sequel after an erasure, or a special one | It brings erased amounts back, each program must write it, and it misses the case in which the receipt came first. |
| Refuse erasures while calls are held | It enforces the right order only if the release waits for the replay, and it puts the erasure after turns that it should spare. |
| Name a debit for each fee | Right in any order, but one `settle` is [defined as one debit](../calls/bug-settle-trusts-a-bare-success.md). |
| Advise the right order | It was the manual's answer, and is no fix. |
| Park the erased actor's later calls | It needs an operator, also where the fee is truly new. |

Two pasts give the same replay: both fees before the erasure, or the second after it. Only the receipt tells them apart, and an erasure must keep nothing of that. So the missing fact is in the provider's books, and the operator states it.
Once an actor has, after a loss, called a service and then been erased, its later calls to that service are parked as doubtful. `calls answer` books one as done. `parked retry` sends it, and ends the doubt until the next erasure.

We first meant to doubt only calls that had been held. But a lost message may come at any time after the release, so the doubt lasts as `AfterLoss` does: for good. That would stop a type that erases itself and reuses its keys at every round.
Its program can say what the runtime cannot know, with `actor.Independent()`.

A cluster that has lost nothing writes and reads nothing more. One that has writes a row for each erased actor, and one for each actor and service that it calls.

That rule was too narrow: [any erasure since the loss](../../decisions/287-three-fixes-of-wrong-answers-checked.md) now makes later calls doubtful, and only an operator's retry writes the second row.

## On real nodes

Three nodes, a restore, and a provider with receipts. Account a is the test's case, b has its replay after the release, and c's second fee truly came after its erasure.

| Taken | a | b | c |
| --- | --- | --- | --- |
| Before the loss | 800 | 800 | 500 |
| After the replay and a new `settle`, with three calls parked and `doctor` warning | 800 | 800 | 500 |
| After `calls answer` for a and b, and `parked retry` for c | 800 | 800 | 800 |

An erasure that is replayed too late still erases later fees, as any erasure forgives what is open. That costs the carrier, and no customer.
