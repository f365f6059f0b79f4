package replication

import (
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A shard that has a sound host loses nothing by waiting for its preferred one. It would lose much on
// a node that gives all its spare time to catching up on other shards. And each hand-over stops its
// shard for some syncs, and has its actors read again. So busy shards go back late, and a few at a time.

const (
	// catchUpPause is longer than the gaps between the pieces and the snapshots of one catch-up.
	catchUpPause = 2 * beat
	// digestTime is for how long after that its flushes are blamed on it. Later they lag for the load, as all nodes' do.
	digestTime tick = 300
	// At each beat a node hands back one busy shard, and one more for every handBackShare that it leads.
	handBackShare = 16
)

// handBacks is a node's part in that, as a transferee and as a leader.
type handBacks struct {
	behindUntil  atomic.Int64
	awaitedUntil atomic.Int64 // while commits wait for this node to fetch old entries

	digestsUntil tick // the ticker's own

	beat  tick // the latest at which it has handed back; the ticker's own
	given int
}

// catchUpState is how a node stands at one tick.
type catchUpState struct {
	copying    bool // it is fetching logs, or receiving snapshots
	spare      bool // it has processor time for more
	flushesLag bool
}

// noteCatchUp runs at each tick. A catch-up does not count while the node has time to spare. But it lasts until the
// node's flushes keep pace, or the turns of a shard that came back would wait for what has been copied.
func (h *handBacks) noteCatchUp(c catchUpState, now tick) {
	if c.copying {
		h.digestsUntil = now + digestTime
	}
	if c.copying && !c.spare || c.flushesLag && now < h.digestsUntil {
		h.behindUntil.Store(int64(now + catchUpPause))
	}
}

func (h *handBacks) catchingUp(now tick) bool { return now < tick(h.behindUntil.Load()) }

// take reports whether a node that leads so many shards may hand back one more now.
func (h *handBacks) take(leading int, now tick) bool {
	if h.beat != now {
		h.beat, h.given = now, 0
	}
	h.given++
	return h.given <= 1+leading/handBackShare
}

// mayHandBack is asked last, when the transferee is otherwise ready. A leader that is starved,
// or that the table has put last, may be what the shard suffers from, and does not wait.
// Any other also waits for a prompt quorum, or the shard would stand still until a slow disk had synced its vote.
func (g *group) mayHandBack(transferee *peer, now tick) bool {
	s := g.store
	order := s.Advisor.Preference(g.shard)
	if g.shard == ident.Directory || s.health.starved.Load() || len(order) > 2 && order[len(order)-1] == s.self {
		return true
	}
	if !g.peers.prompt(g.desc, now) {
		return false
	}
	idle := g.commits[1] == g.entries.last
	return !transferee.nodeBehind && (idle || s.handBacks.take(int(s.leading.Load()), now))
}

// noteLateness runs at each tick at which a follower is being fed. One that is back from an absence is late for what it has
// missed, and not by its links or its disk. That does not count against it, or its shard would come back ten seconds later.
func (p *peer) noteLateness(late bool) {
	if p.returning = p.returning && late; !p.returning {
		p.lateness.note(late)
	}
}
