# On three nodes, an old copy passed on the word of a peer that had gone back too

`old_copy_and_old_peer`. After a planned reboot, the designated peer lets a disk go on from its number once. A peer that was itself
still starting saved that grant in a sync without a number, so its page did not notice if the disk lost it. With both disks put back, it granted the number again.

The page now also counts the syncs that save claims, and a disk that is behind that count is an old copy like any other.
A peer that has lost its page is [unsure](bug-snapshot-during-a-cut.md), and elects nobody until it has heard from the third node.

The test is `TestPeerThatLostAGrantDoesNotGrantAgain`. It costs eight bytes of the page, and one row.

One case is left. B designates C and stops. C's disk is taken for lost and replaced, so B goes on without it. Later B boots from a copy of that stop, C's first disk
comes back beside its own page, and neither reaches the third node or the replacement. Those two are then in exactly the state of a planned reboot with one node down.
To refuse it, every such reboot would have to wait for the third node.
