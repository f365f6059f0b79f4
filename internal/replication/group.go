package replication

import (
	"github.com/keelhaul/keelhaul/internal/base/zztrace"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// maxInflight is how many unacknowledged appends Raft will ask for. See feed.go.
const maxInflight = 64

// group is this node's replica of one shard.
type group struct {
	store   *Store
	machine Machine
	log     *slog.Logger
	shard   ident.Shard
	id      uint64 // in Raft
	epoch   uint32

	applyWake chan struct{}
	applyDone chan struct{}
	opening   uint64      // see [Status]
	dropCache atomic.Bool // asks the applier to empty cache
	cache     any         // the machine's, and so the applier's
	trail     trail

	mu      sync.Mutex
	stopped bool
	removed bool // see errRemoved
	raft    *raft.RawNode
	entries *raftLog
	lineage keptLineage
	desc    Descriptor // changed only by the applier, which may read it unlocked
	applied *pb.Mark   // likewise
	hard    struct{ term, vote, commit uint64 }
	role    raft.StateType
	leader  uint64
	peers   peerSet

	writing    int               // writes handed to the writer and not yet done
	written    uint64            // writes done
	syncedTerm uint64            // the latest term that is synced
	toApply    []*raftpb.Message // bounded by Raft's MaxCommittedSizePerReady
	applying   int               // the bytes of those, and of the ones that the applier has taken
	floor      uint64            // every replica has the log up to here

	lead      *Lead // while this node may propose
	proposing bool  // what Raft hands out now is a proposal's write and appends, which wait for the scheduler
	hearing   bool  // or it follows from a post, on the connection's reader

	roleSince tick      // when its role or its leader last changed
	termSince tick      // when its term last did
	commits   [2]uint64 // the commit index at the last beat, and at the one before
	lastSeen  uint64    // the log's last index at the last tick
	election  election
	health    leaderHealth
	transfer
	fetcher
	rejoin    rejoin
	inherited entryID // the last term in which it led and applied an earlier leader's change; see [group.confirmed]
	audit
	heartbeatCoalescer
	currency
}

// storage is a group as Raft reads it.
type storage struct {
	*raftLog
	g *group
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	h := s.g.hard
	return &raftpb.HardState{Term: &h.term, Vote: &h.vote, Commit: &h.commit}, s.g.desc.confState(), nil
}

// Snapshot is only a cue: the real one is taken when it can be sent.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	applied := s.g.applied
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(applied.Index), Term: new(applied.Term), ConfState: s.g.desc.confState(),
	}}, nil
}

// openGroup starts the replica that the disk holds.
func (s *Store) openGroup(shard ident.Shard) (*group, error) {
	rows, err := load(s.Disk.DB, shard)
	if err != nil {
		return nil, fmt.Errorf("open shard %d: %w", shard, err)
	}
	self, _ := rows.desc.on(s.self)
	if d := rows.desc; d.Shard != shard || !d.hasSoundRange() {
		return nil, fmt.Errorf("%w: shard %d has a descriptor of shard %d over %v", disk.ErrCorrupt, shard, d.Shard, d.Range)
	}
	g := &group{
		store: s, machine: s.machine(shard), log: s.Env.Log.With("shard", shard),
		shard: shard, id: self.ID, epoch: rows.desc.Epoch,
		applyWake: make(chan struct{}, 1), applyDone: make(chan struct{}), fetcher: fetcher{progressed: make(chan struct{}, 1)},
		opening: s.openings.Add(1), applied: rows.applied, peers: peerSet{self: self.ID, byID: map[uint64]*peer{}},
	}
	g.hard.term, g.hard.vote, g.hard.commit = rows.hard.Term, rows.hard.Vote, rows.hard.Commit
	g.syncedTerm = rows.hard.Term
	g.describe(rows.desc)
	g.election, g.graceFrom = election{random: s.Env.Rand.IntN, campaignAt: s.now()}, s.now()
	if g.entries, err = openLog(s.Disk.DB, shard, rows.truncated, &s.memory.tails); err != nil {
		return nil, err
	}
	if g.lineage, err = openLineage(s.Disk.DB, shard, rows.truncated.Index); err != nil {
		return nil, err
	}
	g.rejoin = rejoin{recalled: rows.hard.Recalled, openAt: s.now()}
	if g.hard.commit > g.entries.last {
		return nil, fmt.Errorf("%w: shard %d's log ends before its commit index", disk.ErrCorrupt, shard)
	}
	g.raft, err = startRaft(&raft.Config{
		ID:                        g.id,
		Storage:                   storage{g.entries, g},
		Applied:                   g.applied.Index,
		HeartbeatTick:             1,
		ElectionTick:              int(patience),
		CheckQuorum:               true,
		PreVote:                   true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             limits.MessageFull,
		MaxCommittedSizePerReady:  maxWindow,
		MaxInflightMsgs:           maxInflight,
		MaxInflightBytes:          4 * maxWindow,
		Logger:                    raftLogger{g.log},
	})
	if err != nil {
		return nil, fmt.Errorf("open shard %d: %w", shard, err)
	}
	g.observe(Observer.Opened)
	go g.applyLoop()
	return g, nil
}

// startRaft turns Raft's panic at rows that contradict each other into an error.
// Otherwise the node would crash at every start, and never be rebuilt.
func startRaft(c *raft.Config) (node *raft.RawNode, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%w: %v", disk.ErrCorrupt, p)
		}
	}()
	return raft.NewRawNode(c)
}

// describe adopts a descriptor.
func (g *group) describe(d Descriptor) {
	g.desc = d
	if g.role == raft.StateLeader && g.applied.Term < g.hard.term {
		g.inherited = entryID{term: g.hard.term}
	}
	for _, r := range d.Replicas {
		if r.ID != g.id {
			g.peer(r.ID, r.Node)
		}
	}
}

// peer finds or makes the record of a replica. One that is not in the
// descriptor yet must be answered too: it may be the leader who will tell us so.
func (g *group) peer(id uint64, node ident.Node) *peer {
	p := g.peers.byID[id]
	if p == nil {
		p = &peer{node: node, reached: g.store.now()}
		g.peers.byID[id] = p
	}
	return p
}

// stop returns once the replica will write no more.
func (g *group) stop() {
	g.mu.Lock()
	g.halt()
	writing := g.writing > 0
	g.mu.Unlock()
	<-g.applyDone
	if writing { // otherwise it would wait only for the syncs of other replicas
		g.store.writer.flush()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.entries.evict(g.entries.last)
}

func (g *group) halt() {
	g.stopped = true
	g.endLead()
	g.stopFetching()
	wake.Up(g.applyWake)
}

// do runs f under the lock, and then hands out whatever work Raft has. It
// reports false, without running f, if the replica has stopped.
func (g *group) do(f func()) (ran bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.stopped {
		return false
	}
	defer func() {
		// Raft panics when it cannot read its log or finds an invariant broken.
		// Either way this disk can no longer be trusted.
		if p := recover(); p != nil {
			err, ok := p.(error)
			if !ok {
				err = fmt.Errorf("%v", p)
			}
			g.fail(err)
		}
	}()
	f()
	g.advance()
	return true
}

// fail takes the node out. The caller holds the lock.
func (g *group) fail(err error) {
	g.halt()
	g.store.Disk.Fail(fmt.Errorf("shard %d: %w", g.shard, err))
}

func (g *group) advance() {
	for !g.stopped && g.raft.HasReady() {
		rd := g.raft.Ready()
		voted, committed := false, rd.HardState.GetCommit() > g.hard.commit
		newTerm := rd.HardState.GetTerm() > g.hard.term
		if h := rd.HardState; h != nil {
			voted = h.GetTerm() != g.hard.term || h.GetVote() != g.hard.vote
			g.hard.term, g.hard.vote, g.hard.commit = h.GetTerm(), h.GetVote(), h.GetCommit()
		}
		if rd.SoftState != nil {
			g.become(rd.RaftState, rd.Lead)
		}
		if newTerm {
			g.termSince = g.store.now()
			g.tellBallot(g.termSince)
		}
		if g.lead != nil {
			g.lead.barriers.confirm(rd.ReadStates)
		}
		var requests []*raftpb.Message // for votes
		for _, m := range rd.Messages {
			switch m.GetType() {
			case raftpb.MsgVote:
				// Raft lets these leave at once, and holds back only the candidate's own vote. But the others'
				// votes can be a majority without that. A leader elected so, and killed before its sync, would
				// come back in the term before, win the same term again, and write other entries under the same
				// indexes. So they wait for the write of the new term, which Raft puts after them.
				requests = append(requests, m)
			case raftpb.MsgStorageAppend:
				m.Responses = append(requests, m.Responses...)
				g.persist(m, voted)
			case raftpb.MsgStorageApply:
				g.handToApplier(m)
			case raftpb.MsgSnap:
				g.copyIfNeeded(m.GetTo())
			case raftpb.MsgApp:
			default:
				g.send(m)
			}
		}
		for _, m := range rd.Messages {
			if m.GetType() == raftpb.MsgApp {
				g.feed(m.GetTo(), true) // now that the log has the entries
			}
		}
		if committed {
			g.observe(Observer.Committed)
		}
	}
}

// persist hands entries and votes to the writer. The messages that depend on
// them go along, and are released only after the sync.
func (g *group) persist(m *raftpb.Message, voted bool) {
	w := write{g: g, entries: m.Entries, then: m.Responses}
	if len(m.Entries) > 0 {
		w.oldLast = g.entries.last
		g.entries.append(m.Entries)
		g.observe(func(o Observer, s State) { o.Appended(s, m.Entries) })
	}
	// The commit index is saved with a change of membership, so that a restarted
	// replica never has two in its log that both look undecided. And with the entries
	// after one, so that a newcomer whose copy of them counts still knows that it votes.
	if voted || len(m.Entries) > 0 && g.changeIsDue() || slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return e.GetType() != raftpb.EntryNormal }) {
		w.hard = g.hardState()
	}
	if g.syncedTerm == g.hard.term {
		w.then = g.grantPreVotes(w.then)
	}
	if !w.mustSync() && (g.writing == 0 || len(w.then) == 0) {
		g.release(w.then...)
		return
	}
	// The last may be Raft's note to itself that the log has the entries. That lets
	// it read and apply them, and counts toward no majority.
	if last := len(w.then) - 1; last >= 0 && w.then[last].GetType() == raftpb.MsgStorageAppendResp {
		w.readable, w.then = w.then[last], w.then[:last]
	}
	if !w.mustSync() && len(w.then) == 0 {
		return // a new commit index only repeats the note, which is not worth waking the writer for
	}
	switch g.writing++; {
	case g.proposing:
		g.store.writer.hold(w)
	case g.hearing:
		g.store.writer.addHeard(w)
	default:
		g.store.writer.add(w)
	}
}

// grantPreVotes releases the pre-votes among the messages, and returns the rest. A pre-vote promises nothing. Held behind
// a slow sync, a replica's own and the one for its rival would leave together, and the two would split the real vote.
func (g *group) grantPreVotes(messages []*raftpb.Message) (rest []*raftpb.Message) {
	grants := func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgPreVoteResp && !m.GetReject() }
	for _, m := range messages {
		if grants(m) {
			g.release(m)
		}
	}
	return slices.DeleteFunc(messages, grants)
}

func (g *group) hardState() *pb.HardState {
	return &pb.HardState{Term: g.hard.term, Vote: g.hard.vote, Commit: g.hard.commit, Recalled: g.rejoin.recalled}
}

// stored runs once a write is in the store, perhaps not yet synced.
func (g *group) stored(w write) {
	for _, e := range w.entries {
		zztrace.Mark('B', uint64(g.shard), e.GetIndex(), 0)
	}
	g.mu.Lock()
	g.entries.unstored -= len(w.entries)
	g.mu.Unlock()
	if w.readable != nil {
		g.do(func() {
			g.release(w.readable)
			g.advance() // so that the applier has its entries from memory
			tails := g.store.memory.forTails
			g.entries.shrink(tails, g.store.groups.share(tails))
		})
	}
}

func (g *group) release(messages ...*raftpb.Message) { g.releaseBy(g.store.Transport, messages) }

func (g *group) releaseBy(by poster, messages []*raftpb.Message) {
	for _, m := range messages {
		if m.GetTo() == g.id {
			_ = g.raft.Step(m) // fails only if this replica has left the group
		} else {
			g.sendBy(by, m)
		}
	}
}

func (g *group) send(m *raftpb.Message) { g.sendBy(g.store.Transport, m) }

func (g *group) sendBy(by poster, m *raftpb.Message) {
	p := g.peers.byID[m.GetTo()]
	if p == nil || g.keepsBack(m, g.store.now()) || g.lead != nil && g.lead.barriers.spares(m) {
		return
	}
	w := wireMessage(m)
	w.Shard, w.Epoch = uint32(g.shard), g.epoch
	switch m.GetType() {
	case raftpb.MsgAppResp:
		if w.Window = uint32(g.window()); !w.Reject {
			w.LogTerm, w.LogSum = g.acknowledgedTerm(m), uint64(g.entries.sum(m.GetIndex()))
		}
	case raftpb.MsgHeartbeat:
		w.Floor, w.Beat, w.FollowerBeat = g.floor, int64(g.store.now()), int64(p.reply.in(g.hard.term))
		w.Starved, w.FailedTrials = g.store.health.starved.Load(), g.peers.mostFailedTrials(g.desc, g.store.now())
		w.FarBehind, w.Unhurried, w.Overrules = g.farBehind(m, p), g.unhurried(m, p), g.overrules()
	case raftpb.MsgHeartbeatResp:
		w.Applied, w.Beat, w.FollowerBeat = g.applied.Index, int64(p.beat), int64(g.store.now())
		w.Window, w.Starved = uint32(g.window()), g.store.wouldLeadBadly()
		w.CatchingUp = g.store.handBacks.catchingUp(g.store.now()) || g.store.Unprepared != nil && g.store.Unprepared(g.shard)
		w.Limping, w.FailedTrials = g.health.declines(g.store.now()) || g.store.reach.failing(), g.store.reach.failed(p.node)
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		w.Decided = g.lastDecided()
	case raftpb.MsgVoteResp:
		w.Boots = g.knownBoots()
	case raftpb.MsgTimeoutNow:
		w.Limping = g.health.degraded(g.store.now())
		g.noteOrder(m.GetTo())
	}
	g.store.Peers.postBy(by, p.node, w)
}

func (g *group) receive(from ident.Node, w *pb.Message) {
	if g.hasForgotten(w.From) {
		g.fail(fmt.Errorf("%w: the shard has a replica on node %v, which this disk must have admitted and does not know", disk.ErrStale, from))
		return
	}
	p := g.peer(w.From, from)
	if p.node != from {
		return
	}
	if w.Type == int32(raftpb.MsgApp) {
		for _, e := range w.Entries {
			zztrace.Mark('R', uint64(g.shard), e.Index, uint64(from))
		}
	} else if w.Type == int32(raftpb.MsgAppResp) {
		zztrace.Mark('K', uint64(g.shard), w.Index, uint64(from))
	}
	p.reached = g.store.now()
	switch {
	case w.Missing:
		g.copyTo(w.From)
		return
	case w.Recollection != nil:
		g.hearAnswer(w)
		return
	case w.Recall != 0:
		g.answerRecall(from, w)
		return
	case w.Balloting:
		g.election.ballotNoticed(g.store.now(), g.store.slack())
		return
	case g.comesTooLate(w, g.store.now()), !g.heeds(w), g.refusesFork(p, w, g.store.now()):
		return
	}
	now := g.store.now()
	if t := raftpb.MessageType(w.Type); t == raftpb.MsgHeartbeat || t == raftpb.MsgApp { // even from a leader that it has given up
		p.pauses.note(p.heard, now)
	}
	p.heard = now
	g.floor = max(g.floor, w.Floor)
	g.trail.allHave(g.floor)
	switch raftpb.MessageType(w.Type) {
	case raftpb.MsgHeartbeat:
		// A leader names only entries that this replica has acknowledged.
		if w.Term >= g.hard.term && w.Commit > g.entries.last {
			g.fail(fmt.Errorf("%w: it once acknowledged entry %d, but its log ends at %d",
				disk.ErrStale, w.Commit, g.entries.last))
			return
		}
		p.beat, p.reply = tick(w.Beat), reply{w.Term, tick(w.FollowerBeat)}
		g.reassure(w, now)
		g.mayKeepBack, p.starved = w.Unhurried, w.Starved
		if w.FailedTrials > 0 {
			g.store.reach.suspect(from)
		}
	case raftpb.MsgHeartbeatResp:
		p.applied, p.echoed, p.reply = w.Applied, tick(w.Beat), reply{w.Term, tick(w.FollowerBeat)}
		p.feed.window, p.feed.check, p.starved, p.failedTrials = int(w.Window), true, w.Starved, w.FailedTrials
		p.nodeBehind = w.CatchingUp
		if g.lead != nil && len(w.Context) > 0 {
			g.lead.barriers.heard(w.From)
		}
	case raftpb.MsgApp:
		if err := g.checkNotGivenUp(w); err != nil {
			g.fail(err)
			return
		}
	case raftpb.MsgAppResp:
		if g.acknowledgesGivenUp(p, w) {
			return
		}
		p.feed.window, p.feed.check = int(w.Window), w.Reject
	case raftpb.MsgPreVote:
		g.canvassed(w.From, now)
	case raftpb.MsgPreVoteResp:
		if !w.Reject {
			p.willVoteIn = w.Term
		}
	case raftpb.MsgTimeoutNow:
		p.willVoteIn = w.Term + 1
	case raftpb.MsgVoteResp:
		if p.willVoteIn <= w.Term {
			p.willVoteIn = 0
		}
		if !g.peers.countsVote(g.hard.term, p, w) {
			return
		}
	}
	if w.Limping {
		p.lateness, p.degradedUntil = maxLateness, now+minDecline
	}
	term := g.hard.term
	_ = g.raft.Step(raftMessage(w)) // fails only for an answer from a replica that has left
	g.advance()
	switch raftpb.MessageType(w.Type) {
	case raftpb.MsgVote:
		if g.hard.term > term && g.hard.vote == w.From {
			g.election.ballotBegun(now, g.store.slack())
		}
	case raftpb.MsgPreVote:
		g.learnDecided(w.Decided)
		g.outrun(w, now)
	case raftpb.MsgPreVoteResp:
		g.learnDecided(w.Decided)
	case raftpb.MsgApp:
		g.noteWithheld(w)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		g.feed(w.From, false) // its window may have opened
	}
}
