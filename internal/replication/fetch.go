package replication

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// A follower fetches what its leader has withheld (see feed.go) a piece at a time. It sets the
// memory aside before it asks, and asks again only when the piece is synced and applied. Unless
// the group is waiting for it, that is background work: as fast as can be on an idle node, and
// a small share of a busy one. So a node that returns to many leaders is never buried.
//
// A group that does wait needs only the sync. A small entry can be dear to apply, as a turn on a large state is, and
// a replica may have missed millions. So one that is needed does not wait to apply what was committed
// without it. For each new entry it still applies an old one, so its backlog cannot grow.
// Applying is most of the work of a catch-up. So while any group waits for this node to fetch, all backlogs rest.

const (
	// maxWindow bounds a window, and the committed entries that an applier holds.
	maxWindow = limits.MessageFull
	// pieceBytes is how much of a log is read or fetched at once, unless one entry is more.
	pieceBytes = limits.EntryFull
	// If a piece's sync takes over slowSync, more are fetched meanwhile and share the next. With one piece for each sync, a slow
	// disk would fall ever further behind, though it has the bandwidth. Nobody would notice until another replica failed.
	slowSync, maxPiecesPerSync = 100 * time.Millisecond, 8
	// flushPatience is how long a fetch gives way to flushes that lag. Other shards' writes can keep those lagging for good,
	// so it must then have its share: within a [learnerRound], and before its leader stops keeping the log.
	flushPatience = 4 * beat
)

// window is how many bytes this replica's leader may send beyond those that are synced.
// It closes while the applier is behind.
func (g *group) window() int {
	return max(min(g.store.groups.share(g.store.memory.forWindows), maxWindow)-g.applying, 0)
}

// fetcher is a follower's part in that.
type fetcher struct {
	offer      *pb.Message        // the latest word of withheld entries, until it is taken up
	fetched    entryID            // where the last piece ended, and its leader's term
	leaderAt   uint64             // its leader's commit, as far as fetched entries have made up for its growth
	backlog    uint64             // how far its applier may trail while it is needed
	endFetch   context.CancelFunc // set while the goroutine runs
	progressed chan struct{}      // a write is synced or applied, or an offer has come
	atLeisure  atomic.Bool        // it is catching up, and nothing waits for it
}

// noteWithheld runs once Raft has seen an append.
func (g *group) noteWithheld(w *pb.Message) {
	if g.stopped || w.Withheld == nil || w.Term != g.hard.term || w.From != g.leader {
		return
	}
	g.offer = w
	g.atLeisure.Store(!w.Withheld.Needed)
	wake.Up(g.progressed)
	if g.endFetch == nil {
		var ctx context.Context
		ctx, g.endFetch = context.WithCancel(g.store.ctx)
		leader := g.peers.byID[g.leader].node
		wake.Up(g.applyWake) // a fetch waits for it
		g.store.tasks.Go(func() {
			for g.fetch(ctx, leader) {
			}
		})
	}
}

// stopFetching runs when the leader changes, and when nothing is left to fetch.
func (f *fetcher) stopFetching() {
	if f.endFetch != nil {
		f.endFetch()
	}
	f.offer, f.endFetch = nil, nil
	f.atLeisure.Store(false)
}

// fetch takes up the latest offer, and reports whether there is another. If it fails,
// the leader repeats the offer within a beat.
func (g *group) fetch(ctx context.Context, leader ident.Node) (again bool) {
	s := g.store
	// ctx ends under the lock, so while it lasts the leader is the same.
	locked := func(f func()) (ran bool) {
		g.do(func() {
			if ran = ctx.Err() == nil; ran {
				f()
			}
		})
		return ran
	}
	// settle waits until what the replica has now is synced, and applied as far as it is committed, but for a backlog.
	// It reports false if the sync has not ended when overdue fires.
	settle := func(overdue <-chan time.Time) bool {
		var writes, commit uint64
		locked(func() { writes, commit = g.written+uint64(g.writing), g.hard.commit })
		for synced, applied := false, false; locked(func() {
			synced, applied = g.written >= writes, g.applied.Index+g.allowedBacklog() >= commit
		}) && !(synced && applied); {
			wake.Up(g.applyWake) // it may be resting
			select {
			case <-g.progressed:
			case <-ctx.Done():
			case <-overdue:
				if !synced {
					return false
				}
			}
		}
		return true
	}

	settle(nil)
	defer g.awaitTurn(ctx)()
	var ask pb.Fetch
	var committed uint64 // by the leader
	if !locked(func() {
		o := g.offer
		if g.offer = nil; g.fetched.term != o.Term {
			g.fetched = entryID{term: o.Term}
		}
		committed = o.Commit
		ask = pb.Fetch{
			Shard: o.Shard, Epoch: o.Epoch, From: g.id, Term: o.Term,
			After: max(o.Index, g.fetched.index), Bytes: o.Withheld.Bytes,
		}
	}) {
		return false
	}
	// take appends a piece, and reports whether that has brought the log on.
	take := func() (advanced bool) {
		// To stay behind is better than to fill the disk. But an entry that waits for its commit has been charged by its host.
		needed := !g.atLeisure.Load()
		fits := s.Disk.SpendOnBacklog(int(ask.Bytes), needed)
		if !fits && (!needed || ask.After < committed) {
			return false
		}
		if w := s.call(ctx, leader, &ask); w != nil {
			locked(func() { advanced = g.takePiece(leader, w) })
		}
		return advanced
	}
	if release, err := s.memory.in.reserve(ctx, leader, int(ask.Bytes)); err == nil {
		defer release()
		more := take() && !settle(time.After(slowSync))
		for pieces := 1; more && pieces < maxPiecesPerSync; pieces++ {
			brief, cancel := context.WithTimeout(ctx, time.Millisecond) // it holds memory, and so must not wait for more
			release, err := s.memory.in.reserve(brief, leader, pieceBytes)
			if cancel(); err != nil {
				break
			}
			defer release()
			more = locked(func() { ask.After, ask.Bytes = g.fetched.index, pieceBytes }) && take()
		}
		settle(nil)
	}
	locked(func() {
		if again = g.offer != nil; !again {
			g.stopFetching()
		}
	})
	return again
}

// takePiece reports whether the log now has the piece, and that was not empty.
func (g *group) takePiece(leader ident.Node, w *pb.Message) bool {
	committed := g.hard.commit
	g.receive(leader, w)
	g.noteBacklog(committed, w)
	if len(w.Entries) == 0 {
		return false
	}
	gain := g.gain(w)
	if g.atLeisure.Load() {
		g.store.throttle.charge(gain)
	}
	last := w.Entries[len(w.Entries)-1]
	if term, _ := g.entries.Term(last.Index); term != last.Term {
		return false
	}
	g.fetched.index = last.Index // an offer may be repeated before the leader knows
	return true
}

// gain is how far a piece gains on the leader. The throttle counts only that, so a catch-up ends, however fast the
// leader writes.
func (f *fetcher) gain(piece *pb.Message) (bytes int) {
	if f.fetched.index == 0 || piece.Index != f.fetched.index { // a new catch-up
		f.leaderAt = piece.Commit
	}
	entries := uint64(len(piece.Entries))
	written := min(piece.Commit-min(piece.Commit, f.leaderAt), entries)
	f.leaderAt += written
	return piece.SizeVT() * int(entries-written) / int(entries)
}

// noteBacklog runs once a fetched piece is appended. The replica knew the log to be committed up to an index before that.
func (g *group) noteBacklog(committed uint64, piece *pb.Message) {
	g.backlog = min(g.backlog, committed-min(committed, g.applied.Index))
	for _, e := range piece.Entries {
		if e.Index <= piece.Commit {
			g.backlog++
		}
	}
	if !g.atLeisure.Load() && piece.Index+uint64(len(piece.Entries)) < piece.Commit {
		g.store.handBacks.awaitedUntil.Store(int64(g.store.now() + beat))
	}
}

// appliesAfterFetches reports whether a follower leaves its backlog for later, since commits wait for its node's fetches.
func (g *group) appliesAfterFetches() bool {
	s := g.store
	return int64(s.now()) < s.handBacks.awaitedUntil.Load() && g.role == raft.StateFollower && g.leader != raft.None &&
		g.shard != ident.Directory && g.applied.Index+g.allowedBacklog() >= g.hard.commit
}

func (f *fetcher) allowedBacklog() uint64 {
	if f.atLeisure.Load() {
		return 0
	}
	return f.backlog
}

// awaitTurn waits for a turn at catching up, or until the group needs this replica.
func (g *group) awaitTurn(ctx context.Context) (done func()) {
	s := g.store
	ticket := s.catchingUp.join(g.shard, slices.Index(s.Advisor.Preference(g.shard), s.self) == 0 || g.shard == ident.Directory)
	for g.atLeisure.Load() && ctx.Err() == nil {
		select {
		case <-ticket.called:
			s.throttle.wait(ctx, 0)
			// A full store would stop the node's one writer, and with it the shards that clients are waiting for.
			until := s.now() + flushPatience
			for s.Disk.DB.FlushesLag() && s.now() < until && g.atLeisure.Load() && wake.After(ctx, tickEvery/5) {
			}
			s.Queue.Yield()
			return func() { s.catchingUp.leave(ticket) }
		case <-g.progressed:
		case <-ctx.Done():
		}
	}
	s.catchingUp.leave(ticket)
	return func() {}
}

// call returns the leader's append, or nil. A large one gets the time that it would in a
// snapshot. The transport does not wait that long for a leader or a link that has gone silent.
func (s *Store) call(ctx context.Context, leader ident.Node, ask *pb.Fetch) *pb.Message {
	ctx, cancel := context.WithTimeout(ctx, streamTimeout*time.Duration(1+ask.Bytes/chunkBytes))
	defer cancel()
	payload, err := s.Transport.Call(ctx, leader, transport.KindFetch, codec.Encode(ask))
	if err != nil || len(payload) == 0 {
		return nil
	}
	w, err := decodeMessage(payload)
	// decodeMessage does not check what is not meant for Raft.
	if err != nil || w.Refused || w.Missing || w.Recall != 0 || w.To != ask.From || w.Term != ask.Term {
		s.Env.Log.Warn("dropped a malformed answer to a fetch", "from", leader, "err", err)
		return nil
	}
	s.Disk.Witness(leader, w.Syncs)
	s.metrics.fetched.Add(float64(len(payload)))
	return w
}
