# The host

## An activation keeps bytes

State is decoded for each turn and encoded after it. Keeping the decoded value would
save that, but then a refusal, a panic or an overrun needs a deep copy to undo, and a
handler that is abandoned mid-turn still holds the live state. With bytes there is
nothing to undo, and the memory budget counts exactly.

## Nothing is told before it is saved

Turns are pipelined, so a worker often knows things that are not yet true: that an id
is a duplicate, that it was reused, that a timer was cancelled. Each such answer waits
for the actor's last turn. There is a trap: if that turn has just *failed*, there is no
last turn to wait for, and "nothing pending" would look like "all saved". The
activation remembers the failure.

## A retry inside the cluster is not a duplicate

When a host fails during a send, the router tries the next one, which may find the id
already applied. A client that sent once would be told `duplicate: true`. So each
request draws a random number that is saved with its id, at 9 bytes a row.

The opposite mistake is worse. If the second host says "overloaded", the client would
be promised that nothing was applied while the first try may still commit. After a
try of unknown outcome, the router turns every such answer into 503.

## Mail: the disk is the queue

A route (one sender, one receiver) has one delivery under way. A route with nothing
waiting, which is nearly all of them, sends straight from the commit. Any other reads
its outbox. The first design kept a window of mail in memory for each route, and needed
a budget, a spill path and a rule for mail that commits during the scan after a
takeover. Getting that rule wrong reorders mail. Now it is one flag.

## Handlers that hang

A goroutine for each turn with a supervisor waiting on it costs two hand-offs a turn. A
fixed pool lets a few hung handlers stop every actor. Here each busy actor has a worker,
which sets an alarm; if that goes off, its goroutine carries on as the worker. A retry of
a message that is still hanging fails at once, so retries do not pile up goroutines.
