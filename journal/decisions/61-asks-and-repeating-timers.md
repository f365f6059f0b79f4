# Asks, and timers that repeat

## Answer or time-out, never both

An ask is mail with an id, and a timer named by that id which holds the sequel. The answer and the time-out both come
through the asker's mailbox and both need that timer; the first to have its turn deletes it. There is no table of open
asks to keep in step with the timers. With the deletion left out, `make sabotage` has the `asks` check fail on its first seed.

The answer is ordinary mail, written by the turn that answers, and also when that turn refuses or is skipped. It
takes its turn directly and not by way of the timer, because it must keep its place among its sender's other messages.

## Writes that are no turn

A late answer has a number, which must be consumed or its sender's later mail waits for ever. It could have taken a turn
with the outcome "dropped". But then a position would no longer mean that a message was handled, and parking and each
failed call would fill histories too. So the journal has *asides*: rows that are written under the same token and
compare-and-set as a turn, without a position. Since the position cannot show that one was lost, each takes a new
activation number, which the next turn must name.

## Repeating

A handler can set its own timer again, and the first example did. That drifts, and it stops for good at the first
refusal, which discards the turn's timers. So the journal sets a repeating timer again whatever the outcome. Missed beats
fire as one: a one-second timer would otherwise meet the end of an hour's outage with 3,600 turns. Parcelwise
therefore works demurrage out from the clock, and does not count firings.

## What the main job pays

No row and no read is added to a turn that uses none of this. `keelhaul bench local`, saturated, three runs of each in
turn, on a machine with a load of 110 to 210:

| | CPU an event |
| --- | --- |
| Before calls, asks and parking | 206, 211, 197 µs |
| After | 198, 179, 189 µs |

The difference is noise, and the runs are too noisy to show a loss of a few percent.

Bookings are a third actor type for the same reason. As fields of a shipment they would be decoded and encoded on
every scan, and their timer would share its names with `set_deadline`.
