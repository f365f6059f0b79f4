# Reading the core as an enemy

The simulator was passing its seeds. That says little about states that it
seldom or never reaches, so we read replication, the journal, the host and the
router once more, asking of each wait: what if this never comes? A suspicion
counted only once a test failed for it. Three did. None gave a wrong answer;
two left a shard without a host for as long as the test would wait.

## A leader that only gossip has lost

A node outside the majority ends its Leads and hands them to a willing replica.
But if gossip is all that it lost (one port is blocked, say), it sees no willing
replica. It went on beating, and a follower that hears beats never doubts its
leader. The simulator cuts whole addresses, so it could not get here.

- *Hand over to any voter.* In a real minority all are unfit, and the shard
  would go round and round, with an election each time.
- *Followers doubt a leader that gossip calls unwilling.* Then lying gossip
  deposes healthy leaders.
- *The leader falls silent.* Chosen. In a real minority nobody campaigns, and
  nothing happens. A follower that does campaign has shown that it is fit, and
  is handed the shard, which matters when it has no third replica to ask.

Test: `TestLeaderThatOnlyGossipHasLostIsReplaced`.

## A removed replica that knows too much

A replica stopped as soon as it applied its own removal. But Raft changes a
replica's membership when *it* applies the change. If the leader died after
telling only the removed one of the commit, the other two still counted four
voters and needed three votes, of which two could be had. One failure, and no
leader until the dead node came back.

Now it stops applying and leading, and goes on voting until the directory drops
it. Test: `TestLeaderDiesWhenOnlyTheRemovedReplicaKnowsOfItsRemoval`.

Left open: the directory may drop it before the others have heard. For that the
leader must reach the directory but neither of its followers, and then die.

## One slow receiver with many senders

Each route backs off alone, but a shard has 1,024 deliveries under way at most.
With 1,500 senders to one actor that takes 100 ms a turn, all of those were
taken, and mail between two other actors had not arrived after a second. One
receiver now gets 256 at most. Four such receivers can still fill a shard's
share. Test: `TestSlowReceiverWithManySendersDelaysNobodyElse`.

## Wrong guesses

- A turn that sets one timer twice would leave an orphan in the due order. It
  would, but package actor merges the two first.
- A snapshot could erase entries that the replica had acknowledged. It is refused
  if the log holds its last entry, and otherwise what follows can never commit.
- Mail announced late, after the relay had read it from the disk and closed the
  route, could pass older mail. It is only a repeat.

## What fuzzing a whole node found

Every decoder had a fuzzer, but several stopped at the decoder. `FuzzPeer` and
`FuzzRow` in package node start a real node for each input, and either send the
bytes to a transport handler or put them in one of its rows. They manage only
about 100 inputs a second on three cores. `FuzzRow` found three faults in its first 6,300:

| The row | What happened |
| --- | --- |
| A descriptor that lacks this node | Raft panicked while starting, at every start |
| A descriptor with an empty range | The timers panicked |
| Mail whose number differs from its key's | The relay sent it again for ever, without a pause |

Pebble's checksums keep rot from doing this, so it would take a bug of ours. But
a crash loop needs an operator, and a corrupt disk is rebuilt without one, so all
three now count as corruption. The inputs are kept in the package's testdata.
