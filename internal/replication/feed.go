package replication

import (
	"context"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// The follower decides how much it is sent. Each of its answers has a window, and the leader
// pushes entries that are in memory and fit. It withholds any others and says so, and the
// follower fetches them when it has the memory and the time: see fetch.go. Fetches use the
// connection for calls, so a heartbeat waits behind no more than the windows.
//
// Raft cannot be told to withhold. So its appends are only cues, and those that are sent are
// made here, from the same log. That is safe, since any run of a leader's entries is a valid
// append in its term. Raft still finds where the logs agree, and counts the acknowledgements.

// firstWindow is assumed until a follower has acknowledged something. It is for a new leader's first entries.
const firstWindow = 4 << 10

// feed is what a leader has sent to one follower.
type feed struct {
	window    int
	sent      uint64     // the follower has the log up to here, or will if nothing is lost
	inflights []inflight // not yet acknowledged
	flying    int        // their bytes
	offered   uint64     // the entry that it was last told to fetch
	fetches   fetches
	joining   joining
	// check is set by the answer to a heartbeat, and by a rejection. Raft's next cue is then
	// followed even with nothing to send, since the answer to an empty append shows what was lost.
	check bool
}

// joining is a fetch that has brought a follower up to the entries in memory. Those must stay there until it has synced the piece,
// so that they can be pushed. Otherwise one with a slow disk would fetch for ever, and keep its node's other replicas from their turns.
type joining struct {
	after uint64 // the end of the piece
	until tick
}

type inflight struct {
	last  uint64
	bytes int
}

func (f *feed) acknowledged(index uint64) {
	f.sent = max(f.sent, index)
	for len(f.inflights) > 0 && f.inflights[0].last <= index {
		f.flying -= f.inflights[0].bytes
		f.inflights = f.inflights[1:]
	}
}

func (g *group) progress(id uint64) (found tracker.Progress, ok bool) {
	g.raft.WithProgress(func(of uint64, _ raft.ProgressType, pr tracker.Progress) {
		if of == id {
			found, ok = pr, true
		}
	})
	return found, ok
}

// feed sends a follower what it lacks and has room for.
//
// Raft would also tell it of each commit at once, and it would answer, which doubles the packets
// of an append. Nobody waits for a follower to apply, so that news rides on the next append or beat.
func (g *group) feed(id uint64, cued bool) {
	p := g.peers.byID[id]
	if g.role != raft.StateLeader || p == nil {
		return
	}
	f, last := &p.feed, g.feedLimit(p)
	pr, ok := g.progress(id)
	probing, check := pr.State == tracker.StateProbe, cued && f.check
	if !ok || pr.State == tracker.StateSnapshot || probing && !check {
		return
	}
	if probing { // whatever was on its way is lost, or will be rejected
		*f = feed{window: min(f.window, firstWindow), sent: pr.Next - 1}
	}
	f.acknowledged(pr.Match)
	if f.sent < g.entries.truncated() {
		g.raft.ReportUnreachable(id) // Raft goes back to what is acknowledged, and asks for a snapshot
		return
	}

	entries, bytes := g.entries.recent(f.sent+1, f.window-f.flying)
	entries = upTo(entries, last)
	offer := len(entries) == 0 && f.flying == 0 && f.sent < last && !probing
	if len(entries) == 0 && !check && (!offer || f.offered == f.sent+1) {
		return
	}
	w := g.appendAfter(f.sent, id, entries)
	if f.check = false; offer {
		f.offered, w.Withheld = f.sent+1, g.withheld(id, f.sent+1)
	} else if len(entries) > 0 {
		f.sent += uint64(len(entries))
		f.inflights, f.flying = append(f.inflights, inflight{f.sent, bytes}), f.flying+bytes
	}
	var by poster = g.store.Transport
	if g.proposing {
		by = g.store.scheduler.cork
	}
	if !g.store.Peers.postBy(by, p.node, w) {
		g.raft.ReportUnreachable(id)
	}
}

// feedLimit is the last entry that a follower may be sent. One that is being promoted or removed gets
// none beyond that change until it is in force, for it could not answer for them in a recall.
func (g *group) feedLimit(p *peer) uint64 {
	if p.change.term == g.hard.term && p.change.index > g.applied.Index {
		return min(p.change.index, g.entries.last)
	}
	return g.entries.last
}

func upTo(entries []*raftpb.Entry, last uint64) []*raftpb.Entry {
	for len(entries) > 0 && entries[len(entries)-1].GetIndex() > last {
		entries = entries[:len(entries)-1]
	}
	return entries
}

// appendAfter makes an append of entries that follow an index in the log.
func (g *group) appendAfter(index, to uint64, entries []*raftpb.Entry) *pb.Message {
	term, _ := g.entries.Term(index)
	w := &pb.Message{
		Shard: uint32(g.shard), Epoch: g.epoch, Floor: g.floor, Type: int32(raftpb.MsgApp),
		From: g.id, To: to, Term: g.hard.term, Index: index, LogTerm: term, Commit: g.hard.commit,
		LogSum: uint64(g.entries.sum(index)), Overrules: g.overrules(),
	}
	for _, e := range entries {
		w.Entries = append(w.Entries, wireEntry(e))
	}
	return w
}

func (g *group) withheld(id, index uint64) *pb.Withheld {
	_, bytes := g.entries.piece(index)
	return &pb.Withheld{Bytes: uint32(bytes), Needed: g.needs(id, index)}
}

// needs reports whether anything waits for a replica that lacks the log from index on: that
// very entry, a hand-over, or a quorum that cannot be counted on without it.
func (g *group) needs(id, index uint64) bool {
	now := g.store.now()
	return index > g.hard.commit || g.raft.BasicStatus().LeadTransferee == id || !g.desc.hasQuorum(func(other uint64) bool {
		pr, _ := g.progress(other)
		return other == g.id || other != id && pr.Match >= g.hard.commit &&
			g.peers.byID[other].responsive(now) && g.store.Advisor.Willing(g.peers.byID[other].node)
	})
}

// serveFetch answers a [pb.Fetch]. It leaves the connection's reader first, since it may read the disk.
func (s *Store) serveFetch(from ident.Node, payload []byte, answer func([]byte, func())) {
	var ask pb.Fetch
	if ask.UnmarshalVT(payload) == nil {
		// Close stops each replica before it waits for the tasks, so none is added too late.
		if g := s.groups.get(ident.Shard(ask.Shard)); g != nil && g.do(func() { s.tasks.Go(func() { g.serve(from, &ask, answer) }) }) {
			return
		}
	}
	answer(nil, func() {})
}

func (g *group) serve(from ident.Node, ask *pb.Fetch, answer func([]byte, func())) {
	s, first := g.store, ask.After+1
	// While that holds the entries are the ones asked for: a leader never overwrites its own log.
	ifValid := func(f func()) (valid bool) {
		g.do(func() {
			p := g.peers.byID[ask.From]
			valid = !s.Disk.Restored() && g.role == raft.StateLeader && g.hard.term == ask.Term && g.epoch == ask.Epoch &&
				p != nil && p.node == from && ask.After >= g.entries.truncated() && ask.After <= g.entries.last
			if valid {
				f()
			}
		})
		return valid
	}
	var (
		reply   []byte
		needed  bool
		hi      uint64
		bytes   int
		entries []*raftpb.Entry
		w       *pb.Message
	)
	gone := func() {}
	defer func() { answer(reply, gone) }()
	// It waits before it chooses the piece, or that might no longer reach the entries in memory.
	if ifValid(func() { needed = g.needs(ask.From, first) }) && !needed && xFree == 0 {
		s.throttle.wait(s.ctx, pieceBytes)
		defer func() { s.throttle.charge(len(reply) - pieceBytes) }()
	}
	if !ifValid(func() {
		hi, bytes = g.entries.piece(first)
		hi = min(hi, g.entries.tailStart())
		if bytes > int(ask.Bytes) {
			hi, bytes = first, 0 // it will acknowledge the empty append, and be told the size
		}
		entries, _ = g.entries.recent(first, bytes)
		entries = slices.Clone(entries)
	}) {
		return
	}
	if !needed {
		s.Queue.Yield()
	}
	ctx, cancel := context.WithTimeout(s.ctx, streamTimeout) // the follower then asks again
	defer cancel()
	sent, err := s.memory.answers.reserve(ctx, from, bytes)
	if err != nil {
		return
	}
	left := new(atomic.Bool)
	gone = func() {
		left.Store(true)
		sent()
	}
	release, err := s.memory.read.reserve(s.ctx, bytes)
	if err != nil {
		return
	}
	defer release()
	if first < hi && (needed || xWhole > 0) {
		entries, err = g.entries.load(first, hi, bytes)
	} else if first < hi {
		slicer := admission.Slicer{Queue: s.Queue}
		entries, err = g.entries.loadInSteps(first, hi, bytes, slicer.Step)
	}
	if ifValid(func() {
		entries = upTo(entries, g.feedLimit(g.peers.byID[ask.From]))
		if w = g.appendAfter(ask.After, ask.From, entries); err != nil {
			g.fail(err)
		} else if len(entries) > 0 {
			f := &g.peers.byID[ask.From].feed
			f.fetches.note(first)
			f.fetches.served, f.fetches.left = s.now(), left
			if end := entries[len(entries)-1].GetIndex(); end+1 >= g.entries.tailStart() {
				f.joining = joining{after: end, until: s.now() + roundTime}
			}
		}
	}) && err == nil {
		w.Syncs = s.Disk.Syncs()
		reply = codec.Encode(w)
	}
}
