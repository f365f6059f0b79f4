package replication

// A kill or a power cut takes back every write that is not synced. So nothing may leave a node, or be
// acted on, that would be untrue without such a write. This is the list, with what is so after a crash
// at that moment. Whoever adds a message, or sends one earlier, must add a row.
//
// Two facts carry it. All of a node's writes share one write-ahead log, of which a crash keeps a prefix; see
// [disk.Store]'s commit. And a group's writes and their messages pass through the [writer] in order.
//
// These wait for a sync, which covers all that the replica wrote before:
//
//	a request for votes     The term and the log that it names are on the disk, so the candidate
//	                        never stands for that term again. See [group.advance].
//	a vote, or a refusal    The term and the vote are on the disk. So is the candidate's own.
//	an acknowledgement      The entries are on the disk. The leader's own counts only then, too.
//	  of a change of voters So is the commit index, which settles the change before. See [group.persist].
//	  after a snapshot      The replica is opened only once that is synced. See [Store.install].
//	any of these after      The split's rows came before it in the log. Without a sync the new replica
//	  a split               has promised nothing, and is made again when the split is applied again.
//	an answer to a recall   See [group.answerRecall].
//	an answer to a survey   A forced recovery keeps the longest log, so that must last. See [Store.Holdings].
//	a sync number, a stamp  Those that ride on a message are of a sync that has ended. See [disk.Disk.Syncs].
//	a dropped or a          Each is one synced batch, and the group is stopped until then.
//	  recovered replica
//
// These do not wait, and need not:
//
//	a pre-vote              It changes nobody's term or vote. Nor does the answer that grants it, which waits only
//	                        for a new term's sync, so as not to spoil the election in that term.
//	a notice of a ballot    It names no term and asks for nothing. It only puts off its receiver's own campaign.
//	a leader's appends,     Its term was synced before it asked for votes. It may lose the entries, but it comes
//	  heartbeats, and its   back a follower, and no others get that term and index. Whoever is told to take
//	  order to take over    over must be elected like any other.
//	a commit index          It counts only synced copies, so it stays true though its sender forgets it.
//	                        A heartbeat's is no more than its receiver has acknowledged.
//	the answer to a         It gives the leader's own term back, and says that the follower is in no later one,
//	  heartbeat, which      which a crash cannot make false. The follower may forget the term, in which it has
//	  confirms a read       promised nothing. The applied index beside it only guides hand-overs and snapshots.
//	applied rows: replies,  They are committed, and so synced on a majority. Here they follow their entry in
//	  tokens, mail, reads   the log, so a crash only has them applied again, or fetched again first.
//	a snapshot              It holds only such rows, so it does not matter whether its sender keeps them.
//	an applied change of    Likewise. A replica that forgets it is one that lags. But nothing is deleted, and the
//	  voters, or split      table does not change, on the word of one that may yet forget: see package directory.
//	a truncation            It follows the applied rows in the log.
//	a peer's mark           One that is lost leaves an earlier one, which accuses nobody falsely. See recall.go.
//
// Package directory saves a table before anyone acts on it, and the first together with the node's identity and
// the replicas that it founds. An admission is an entry of its log. Only a reservation for an init is
// in memory alone: a node that forgets one may be listed by two new clusters, and enrols in one.
//
// With asynchronous writes, etcd raft asks that a group's writes be done in order, and be durable before the
// messages that come with them are delivered. Those are votes, acknowledgements and refusals. It leaves three things open:
//
//   - Requests for votes are not among them, though the others' votes can elect a candidate without its own.
//   - It does not say when a commit index must be saved, though an old one can bring back old voters.
//   - It knows nothing of what else a caller tells others.
//
// We depart from it once. Raft's note to itself that the log has the entries is given when the store has
// them, before the sync. That lets it read and apply those that others have committed, and counts toward nothing.
//
// unsynced_test.go cuts the power at each of these moments, and so does the simulator, under package raftcheck.

// awaitSynced returns once all that the replicas have written or applied so far is on the disk.
func (s *Store) awaitSynced() error {
	s.writer.flush()
	b := s.Disk.DB.NewBatch()
	defer b.Close()
	return s.Disk.Sync(b)
}
