# Both true disks were put back, and their shards stayed down

`true_disk_waits_for_retired_disk`. **Open.** [The check of the promises](152-the-promises-checked-again.md) found it. No fix has been tried.

Of four nodes, n2 and n4 start on old copies of their disks, with no reboot. Both are found out, and set the copies aside. The directory still has a majority,
so n2 is admitted again on an empty disk, which retires its true one. n4 is refused, since a shard would have no majority without its former disk, and is told to put that back.

Both true disks are put back. n2 sets its own aside, because another has taken its place. n4 says that "after a reboot" its disk could be an old copy,
and in 6 of the 12 shards waits for the former disk of n2, which will never answer. Presumably its page went to the empty disk that it had in between.
Those shards stay down. The other nodes log "every shard is available", and count none as unavailable.

The wait is on the safe side, and n4 asks for `keelhaul vouch`; that was not tried. No wrong answer was seen, but the histories of those shards could not be read.
On three nodes the directory has no majority either, nobody is admitted, and the cluster mends itself.

The test is `test/bugs/real/true_disk_waits_for_retired_disk.sh`.
