package standby

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

const (
	// unreadFor is how long a node may go without reading the archive, or without a new record, before it asks its peers.
	unreadFor = 3 * time.Second
	// It asks peersCompared of them, every compareEvery. It is blind once they have been ahead that many times running.
	peersCompared, compareEvery, comparisons = 3, time.Second, 5
)

// sight finds out whether a node is blind: its peers can read the archive, and it cannot. Only leaders
// read the archive, so such a node must lead nothing. If the archive is away from all, none is blind.
type sight struct {
	Config
	watcher *watcher
	ask     func(context.Context, []placement.Member, question) []account

	blind atomic.Bool
}

func (s *sight) run(ctx context.Context) {
	defer s.blind.Store(false)
	var behind int
	var seenByPeers uint64
	var had *archive.Record
	for wake.After(ctx, compareEvery) {
		v, _ := s.watcher.look()
		reads, peerReads := s.watcher.reads(), false
		if !reads || time.Since(v.writtenBy) > unreadFor {
			for _, peer := range s.ask(ctx, s.somePeers(), question{}) {
				peerReads = peerReads || peer.Reads
				if peer.Reads {
					seenByPeers = peer.Newest
				}
			}
		}
		// A folder that has lost its mount only seems to get no more records.
		v, _ = s.watcher.look()
		switch lags := v.newest != nil && v.newest.Number < seenByPeers; {
		case reads && !lags, v.newest != nil && (had == nil || v.newest.Number > had.Number):
			behind, had = 0, v.newest
		case peerReads:
			behind++
		}
		if blind := behind >= comparisons; s.blind.Swap(blind) != blind && blind {
			s.Env.Log.Warn("this node gives up its shards until it can read the archive, as its peers can", "why",
				v.trouble)
		}
	}
}

func (s *sight) somePeers() []placement.Member {
	peers := slices.DeleteFunc(slices.Clone(s.Table().Members), func(m placement.Member) bool {
		return m.ID == s.Self || !s.Alive(m.ID)
	})
	s.Env.Rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(len(peers), peersCompared)]
}
