# One token can fill the disks

`one_token_fills_the_disk`. **Open.**

**How it shows.** A token that may only send to shipments stores a large manifest in one new shipment after another. Nothing refuses it, and the node stops when its disk is full.
`TestBugOneTokenFillsTheDisk` shows that on a disk of 128 MiB. [Make room](bug-full-disk-eats-the-room-that-is-made.md), and the node starts again.

**The cause.** Tokens share a node's time, [memory](bug-slow-bodies-keep-out-batches.md) and [connections](bug-strangers-keep-their-places.md). But what is stored belongs to actors, and no token is charged with it.

**Why it is not fixed.** It needs a quota for each token, kept across shards, which is a new feature. To refuse all sends on a disk that is nearly full would keep the node up, but would still let
one token stop the others' sends, and a host would have to know its followers' disks. We have tried neither.

**To avoid it,** alert on free space, and revoke the token.
