# Calls to the outside world

## The key

A payment provider acts once on each idempotency key. So a key must not change between attempts, or
the customer pays twice, and must not be used again, or a debit is taken for a repeat and never made.

| Key | What is wrong with it |
| --- | --- |
| Actor and position | Staging and production, or a cluster and its restored copy, reach the same positions. |
| Those, and the cluster's id and recoveries | Right only while every way of going back in time remembers to change one of them. |
| 122 random bits, saved with the call | Nothing needs to be remembered. A turn that is run again draws again, and the first draw never left. |

We took the last. No key helps if a restore loses a turn whose call was already made; the documentation says so.

## Where a call waits

A call is its sequel's timer, listed in an agenda for its service instead of the timers' own. That reuses the
scheduler, holds nothing in memory for a call that waits, and lets a caller block on its service's limit without
delaying timers or other services. Each failed attempt is journaled with the time of the next. A back-off in
memory would save that write, but would need a bounded window, which calls that always fail could fill.

The result is journaled first, and the sequel then fires as an ordinary timer. That costs a second commit. In
return a sequel with a bug is parked with its result, and the provider is not asked again each time it is retried.

## A wrong guess: the wall clock

Attempts were first due by the wall clock, as timers are. Of the first 80 simulated runs with the `calls` check, one
(seed 12) left a paid debit without its sequel. That run steps clocks by up to 30 days, and a time stamped on a clock
that is ahead stays in the future once the clock is put right. That is fair for a timer, which asks for a date. A
call asks for "now". Attempts are now due by the shard's age, and results by any clock.

## A provider that answers twice

HTTP/1 pairs answers with requests by order. We suspected that a second answer, on a connection that is in use
again, would be taken for the next debit's, and tried Parcelwise both ways with `TestTheCustomerPaysOnce`:

| Connections | Result |
| --- | --- |
| Kept alive, Go's default | 8 violations in 265 calls. Among them a declined debit was booked as paid, and so was one that the provider never got. |
| One for each request | None. In one run, 580 requests made 202 payments. |

Parcelwise pays for a handshake on each debit. It also follows no redirect, since Go would repeat the POST as a GET,
and the 200 of a sign-in page would pass for payment.
