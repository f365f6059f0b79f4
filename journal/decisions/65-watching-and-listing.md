# Watching and listing

## Watching

A stream must survive a failover with no gap or repeat, push promptly, and stay bounded under a client that stops
reading. Three designs were weighed; only the last was built, so there are no numbers for the others.

| Design | Why not |
| --- | --- |
| The host pushes turns into a queue for each watcher | It needs a limit, then a way to catch up from the disk when the limit is hit, and the same again after a failover. Two paths, with the seam between them. |
| The gateway holds a request at the host, which answers with the turns | A page's size is known only when it comes. The semaphore that bounds pages cannot be held while waiting, and without it thousands of watchers of one actor can each get a large page at once. |
| The host answers with a position alone, and the gateway reads the history | Chosen. It costs a second round trip. |

So a watcher is one number, which the client has too. A turn of an unwatched shard pays one atomic load. With 1 ms
links under virtual time, `TestOneStreamOutlastsItsActorsHost` holds a turn's arrival to 10 ms after its answer.

The wait at the host needs no barrier, since what is applied is committed. That also decides expiry with no clock:
if the actor has reached a position and the history lacks it, it has expired.

Watchers have budgets of their own. The first draft claimed from the one for requests, where clients that merely
stayed connected, or stopped reading, could have kept sends out.

## Listing

An index by type would cost every new actor another row. Heads are keyed by slice, then the address's length, then
the address, so a type is one run for each length in each slice, and the listing seeks from run to run. The price
is hash order. The cursor is a key, and each host says where its own range ends, which makes splits harmless:
`TestListingIsExactWhileShardsSplit` pages through one.

Unlike the list of parked messages, it never passes over a shard that does not answer. A list that may have holes is
no use for "every account".
