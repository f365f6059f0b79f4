# A replayed erasure pays twice

Open. Take a backup. Charge an account fees of 500 and 300, settle it, and erase it. Restore, and send all four again, with the second fee last. That keeps each actor's order, since
fees go to shipments. Release the calls, and settle once more. The provider has then taken 1,100 for fees of 800. A forced recovery does the same.

## The cause

Parcelwise lets a replay divide the fees among its debits in any way, because a repeated debit's receipt says what the provider took the first time. Here `debit/1` asks for 500, and its receipt says 800.
But the erasure has dropped the debit's sequel, so nothing books that. The fee of 300 finds the zero state, and goes out as `debit/2`, a key that the provider has never seen.

On three real nodes, with fees of 100 and 20, the provider took 140. It took 120 with no erasure, and with the erasure sent last.

## What was considered

None of these was built.

| Option | Against it |
| --- | --- |
| Run the sequel after an erasure | It brings the erased amounts back, and was written for a state that is gone. |
| Refuse erasures while calls are held | It enforces the right order only if the release waits for the replay, and it puts the erasure after turns that it should spare. |
| Name a debit for each fee | Right in any order, but one `settle` is [defined as one debit](bug-settle-trusts-a-bare-success.md). |

Only the sender knows which fees came before the erasure. So the manual now says to give an erasure its old place in the replay, and `TestErasureThatIsReplayedAfterItsFeesCollectsThemOnce` checks that.
That is advice, and no fix.
