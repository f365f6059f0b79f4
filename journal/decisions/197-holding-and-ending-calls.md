# Calls that wait for an operator, and calls that end

## The problems

After lost turns no disk shows what a service has done, so any call may be a repeat. And in a trial, a booking gave up while its provider was down, and the customer
was charged when that came back: a call could not be ended. Meanwhile `doctor` said "Nothing is wrong" eight times in ten, since it sampled 1.5 s of a back-off of 10 s.

## The hold

A flag that `restore` and `recover` set can be forgotten by one path, or by an old command, and a late release can clear a later flag. So the table says instead which
history has been *released*. Every restore and recovery draws a new history, and is therefore held without any code of its own. A release names its history.
Hosts read their node's table before each attempt. Nodes of different histories do not talk, so a recovered shard's mail reaches only hosts that have the hold.

## Ending a call

The hard part is to say "the service has not acted" and be right.

| Option | |
| --- | --- |
| The cancelling turn writes the result | An attempt reads the committed row, and may leave between that turn and its commit. An answer on its way is dropped, so a customer who has paid looks unpaid. |
| Commit "about to try" before each attempt | Right through failovers too, but a commit more for every call. |
| **Commit a stop, and make it the result once no attempt is under way** | An attempt registers before it reads the row. So after the commit it either sees the stop or is seen. A real answer wins. |

A call's row has the token of the host that knows it to be unsent. Any other host is in doubt, which covers failovers, splits, restores and recoveries with one comparison.
That missed a call which is made anew after the release, and cancelled at once, while its lost turn had been paid. Nothing shows that a message is no such repeat,
so after lost turns every call is in doubt, for good. A horizon would be a guess.

Deadlines first went into the service's own agenda. That scan waits for a free slot, so behind a silent service a deadline would be as late as the backlog is long.
They have an agenda of their own, which costs a bounded call one more row. It goes by the date: attempts go by the shard's age, which stands still in an outage, and a debit
with a minute to live must not leave an hour later.

To pause deadlines under the hold, we thought of a second clock in each shard. A restore merges shards of different ages, so that clock would jump. Instead a row says when its
deadline was last right, and the table when calls were released, and the difference is added. No row is rewritten for a hold. A call gains at most the time from its last attempt to the hold, which [was a bug](../bugs/calls/bug-expired-call-leaves-after-a-release.md).

## Seeing a failing call

Failing calls are in a third agenda, so they are known through waits and failovers. A shard counts them once a second while there are any, up to 1,000.
With 20,000 failing calls on three real nodes, on four cores that they shared with a mock provider, `doctor` reported them 10 times of 10, and `calls list` took 4.4 s.

## A client's own retry

`Ack.Duplicate` was true whenever a retry found its id. A first import of a million showed 24,828.

| Option | |
| --- | --- |
| Clear it after any attempt that was in doubt | A guess. A true redelivery whose first attempt timed out would pass for new. |
| A random number in each send | Exact, but bytes on every send, and older nodes refuse the member. |
| List the earlier attempts in a header | About 10 KB for a full batch, which proxies refuse. |
| **Put the sender and its attempt into the number that a receipt already keeps** | No request or row grows. A duplicate's answer says `taken_in`, and the client looks for that among its call's attempts. |

`"duplicate"` over HTTP means what it did.
