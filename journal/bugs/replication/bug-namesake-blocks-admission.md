# A stray process blocked admissions, and two empty disks retired a true one

Both were found by attacking [the rule](bug-true-disk-waits-for-retired-disk.md) by which a node with a new disk is admitted only if its shards' other nodes vote.

## How they showed

1. An old copy of b's folder is started at another address, is set aside, and is refused because b is back. While that process ran, no node that shares a shard with b
   could have its disk replaced. It was told to wait "until its other nodes are ready", which they were. The rule itself had brought this in.
2. Two machines reboot together without their volumes. One empty disk was admitted, which retired its true one. With both true disks back, their common shards waited for `vouch`.

## Cause and fix

Gossip goes on calling a disk willing for some seconds after it has gone. The rule made up for that by name: a node did not count while any process of its name had set a disk aside.
That was too much in the first case, and too little in the second, where nothing is set aside.

Now the directory's leader calls the nodes that share a group with the former disk, and counts only those that answer (`callFellows`). A disk that has gone cannot.

To insist on the answer, which we tried first, let a cut between the leader and one node block the admission for as long as it lasted.
So a node counts all the same once it has been silent for 15 s and gossip still calls it willing.

Those 15 s were at first counted across pauses of up to 15 s between calls. So if the two came back with their volumes, and restarted without them again, two short silences made one long one, and a true disk was retired.
A silence now ends once the node has not been called for 6 s, or more on a slow network. A newcomer asks again after half a second.
`TestDiskIsNotRetiredBesideOneThatIsEmptyAgain` failed 6 times of 8 without that, and passed 20 of 20 with it. By reading, two nodes that go through all this every few seconds can still add their silences up.

## Tests

`test/memcluster/joining_test.go`. The first two tests fail without the fix, and the third without the 15 s.

## Cost

One small call to each such node, for each request that gossip alone would grant. Beside a partial cut, an admission can take 15 s longer. No format changes.

`TestRecoverSomeShards` relied on the second bug: of two disks lost together, it expected an admission to have retired one, and recovery the other. It now expects recovery to retire both.
