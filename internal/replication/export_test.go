package replication

import (
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// Receive lets a test play a peer.
func (s *Store) Receive(from ident.Node, payload []byte) {
	s.receive(from, payload)
	s.writer.startHeard()
}

// Fetch lets a test play a peer that asks for entries.
func (s *Store) Fetch(from ident.Node, payload []byte) []byte {
	answer := make(chan []byte, 1)
	s.serveFetch(from, payload, func(reply []byte, gone func()) { gone(); answer <- reply })
	return <-answer
}

// Call asks a leader for entries, and returns what would be given to the replica.
func (s *Store) Call(leader ident.Node, ask *pb.Fetch) *pb.Message { return s.call(s.ctx, leader, ask) }

// HandOver has a shard's leader begin a hand-over now, whatever its advisor says.
func (s *Store) HandOver(shard ident.Shard, to ident.Node) {
	g := s.groups.get(shard)
	g.do(func() {
		transferee, _ := g.desc.on(to)
		g.handOver(transferee)
	})
}

// CopyMemory returns a function that gives a new store this one's peer sequence numbers as they are now.
func (s *Store) CopyMemory() (restore func(*Store)) {
	s.Peers.seqs.mu.Lock()
	defer s.Peers.seqs.mu.Unlock()
	first, with := s.Peers.seqs.first, map[ident.Node]*exchange{}
	for peer, e := range s.Peers.seqs.with {
		with[peer] = &exchange{ours: e.ours, theirs: e.theirs, bar: e.bar} // a new store's ticks start again
	}
	return func(to *Store) {
		to.Peers.seqs.mu.Lock()
		defer to.Peers.seqs.mu.Unlock()
		to.Peers.seqs.first, to.Peers.seqs.with = first, with
	}
}

// MomentWith is what the store's next message to that peer would carry.
func (s *Store) PeerSeqWith(peer ident.Node) uint64 { return uint64(s.Peers.seqs.get(peer).ours) }

// Connected is called as if the peer had made a new connection.
func (s *Store) Connected(peer ident.Node) { s.Peers.connected(peer) }

// CopyVouch returns a function that gives a new store this one's memory of a vouch.
func (s *Store) CopyVouch() (restore func(*Store)) {
	return func(to *Store) {
		to.Peers.vouchedAt.Store(s.Peers.vouchedAt.Load())
		to.Peers.vouched.Store(s.Peers.vouched.Load())
	}
}

// Logged is how many bytes of a shard's log the replica keeps.
func (s *Store) Logged(shard ident.Shard) (bytes int) {
	g := s.groups.get(shard)
	g.do(func() { bytes = g.entries.bytes })
	return bytes
}

// Reopen stops a replica and opens it again, as a snapshot does.
func (s *Store) Reopen(shard ident.Shard) error {
	return s.rebuild(func() error {
		s.shut(s.groups.get(shard))
		return s.open(shard)
	})
}

// LimitCopies throttles the store as a busy one is.
func (s *Store) LimitCopies(bytesPerSecond float64) {
	s.throttle.mu.Lock()
	defer s.throttle.mu.Unlock()
	s.throttle.rate = bytesPerSecond
}
