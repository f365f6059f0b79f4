# A copy of a node had the original's good disk retired

`copies_take_over_the_original`

**How it showed.** Snapshots were started on other machines, one after another, while the originals ran. Two originals lost their seats and set their disks aside.

**Cause.** Gossip took the copy for a later life, and the directory wrote its address into the roster before its disk had been
checked. The copy was convicted. Its empty successor had the roster's address, and so passed for the node on a new disk.

**Fix.** A copy [enters no view](bug-twins-share-a-cluster.md) while its original answers. It waits with its disk untouched, and `/readyz` says why.
And the roster takes a new address only from a node that is willing, and so has been checked.

**Tests.** `TestBugCopiesTakeOverTheOriginal` and `TestCopyOfARunningNodeIsToldWhyItWaits`.

**Cost.** After a move, the roster has the old address until the node is in the majority. Peers use gossip's meanwhile, as before.

**What is left.** While the original is down, an old copy is convicted and its successor takes the seat. That is how a node is replaced on purpose.
