package replication

import "github.com/keelhaul/keelhaul/internal/ident"

// Receive lets a test play a peer.
func (s *Store) Receive(from ident.Node, payload []byte) { s.receive(from, payload) }

// HandOver has a shard's leader begin a hand-over now, whatever its advisor says.
func (s *Store) HandOver(shard ident.Shard, to ident.Node) {
	g := s.group(shard)
	g.do(func() {
		heir, _ := g.desc.on(to)
		g.handOver(heir)
	})
}
