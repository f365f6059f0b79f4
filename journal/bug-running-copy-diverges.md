# A running copy goes on among the originals with another history

`running_copy_diverges`. **Open.** It is the other half of [`running_copy_at_the_same_address`](bug-copy-at-the-same-address.md), where the originals stop.

**How it shows.** Copies of three machines run elsewhere at the same addresses, and commit a write. Only the third has rebooted. The originals commit another write, and make more syncs than the first two copies.
The third copy is then moved among them without a restart. All three go on, with different rows under the same term and index, and no error. Should the copy lead, it would serve its own.

**Test.** `TestBugRunningCopyDiverges` is expected to fail, and did 20 times of 20. It is at the level of replicas; whole nodes were not tried.

**Cause.** Only a node that starts asks its peers whether they saw syncs that it never made. The copy's numbers are of a later boot, so it is behind no mark, and it is [no rival](bug-rival-life-passes-by-chance.md) within a boot.
To the originals it looks like the third machine after a reboot, and Raft takes entries of the same term and index for the same.

**Tried, and not kept.** A node set its disk aside when any message named a number of its own that it had skipped. Where that message came first, the copy stopped, 10 times of 10.
But an original raises its mark as soon as it hears of the copy's number, by gossip too, and the evidence is then gone. With gossip first, as the test now has it, the copy went on 20 times of 20.
It would also let one peer convict a disk that was vouched for, which the check at the start leaves to a majority.

**Left to try.** A peer keeps the last mark of each earlier boot, and sends that too. That changes the disk's rows and the messages, and must still spare a disk that was vouched for.

**The way out.** Never move a running copy onto the originals' network. One that is restarted there is checked. Make staging clusters from backups.
