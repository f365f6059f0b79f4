package replication

import (
	"github.com/keelhaul/keelhaul/internal/base/zztrace"
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// Config is what a [Store] needs.
type Config struct {
	Env       env.Env
	Disk      *disk.Disk
	Transport *transport.Transport
	Advisor   Advisor
	// FitForDirectory, unless nil, lets a node lead the directory although the Advisor finds it unfit.
	FitForDirectory func() bool
	// Leased, unless nil, reports whether the node holds the majority lease at this instant.
	// See [group.checkLease].
	Leased func() bool
	// LeaseSpell, unless nil, changes before Leased reports true again after any lapse.
	LeaseSpell func() uint64
	// LeaseAge, unless nil, is how long ago the node was last known to be in touch with a majority of all nodes.
	LeaseAge func() time.Duration
	// LeaseEnding, unless nil, reports whether the lease has only a moment left, unless it is renewed.
	LeaseEnding func() bool
	// MayPost, unless nil, is asked before each Raft message to a peer, and must not block.
	// A message that it refuses is lost, as if that peer were down.
	MayPost func(ident.Node) bool
	// Gone, unless nil, reports whether a disk is known to be lost for good. It must not block.
	Gone func(ident.Node) bool
	// Excused, unless nil, reports whether a recall may do without a node that has left it unanswered for so long. It must not block.
	Excused func(ident.Node, time.Duration) bool
	// Listed, unless nil, gives the shards of which the table says that this node is a voter.
	// By default they are those that it has. It must not block.
	Listed func() []ident.Shard
	// Roster gives the members of the cluster, this one included. It must not block.
	Roster func() []ident.Node
	// Unprepared, unless nil, reports whether a shard that has a sound leader should stay there for now, and not be
	// handed back to this node. It delays no election. It must not block.
	Unprepared func(ident.Shard) bool
	// Archived, unless nil, gives the last entry of a shard that the archive does not need. It must not block.
	Archived func(ident.Shard) uint64
	// Observer is nil except in simulations.
	Observer Observer
	// Queue paces catching up, snapshots and checksums.
	Queue *admission.Queue

	Directory Machine // for ident.Directory
	Actors    Machine // for every other shard
	// OnLead is called on a goroutine of its own whenever this node begins to
	// lead a shard. It must return soon after the Lead ends.
	OnLead func(*Lead)

	// LogBytes bounds the logs that are kept for lagging replicas, over all
	// shards. By default only the disk and the memory do: see logkeep.go.
	LogBytes int
	// CacheBytes bounds the machines' caches, over all shards. The default is 32 MiB.
	CacheBytes int
	// Memory bounds the entries and snapshots that are in memory, over all shards.
	// The default is 64 MiB. See [memory].
	Memory int
	// CheckEvery is how often the node has some rows of a shard that it leads
	// compared among the replicas. The default is 10 s, and see [restingPace].
	CheckEvery time.Duration
	// TrialEvery is how often the node tries whether it can call a peer. The default is 2 s, and see reach.go.
	TrialEvery time.Duration
	// BusyRate is how many writes a second make the node propose in rounds. The default follows its processors: see scheduler.go.
	BusyRate int
}

// Store is all of a node's replicas.
type Store struct {
	Config
	// Peers tells which nodes may take part in Raft with this one.
	Peers *PeerGate

	clock     clock
	self      ident.Node
	writer    *writer
	scheduler *commitScheduler
	lazy      lazyAppliers
	handBacks handBacks
	openings  atomic.Uint64 // of replicas
	throttle  throttle
	pressure  pressure // the ticker's own
	reach     reach
	busyPeers busyPeers // the ticker's own
	metrics   metrics

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	started atomic.Bool
	fit     atomic.Bool // the Advisor's word at the last tick

	fitForDirectory atomic.Bool // likewise
	vouchedLogs     vouchedLogs

	health   nodeHealth
	logs     logBudget // the ticker's own
	resting  atomic.Bool
	leading  atomic.Int64
	barriers atomic.Uint64
	obsolete atomic.Pointer[func(Descriptor) bool] // see obsolete.go

	doubted    atomic.Int64 // the tick after the last [Store.Doubt]
	completeAt atomic.Int64 // when no listed replica was last missing

	memory              *memory
	room                copyRoom
	sending             *peerPool // places for snapshots
	receiving, checking slots
	catchingUp          fetchLine
	// rebuilding is held while a replica is replaced or removed. That waits for
	// the disk, so it is not a mutex.
	rebuilding slots
	donating   slots // see [Store.SendLog]

	groups groupSet
}

// New makes a store, which takes no part in any group until [Store.Start].
func New(c Config) *Store {
	c.LogBytes = cmp.Or(c.LogBytes, math.MaxInt)
	c.CacheBytes = cmp.Or(c.CacheBytes, 32<<20)
	c.Memory = cmp.Or(c.Memory, 64<<20)
	c.CheckEvery = cmp.Or(c.CheckEvery, 10*time.Second)
	c.BusyRate = cmp.Or(c.BusyRate, busyRatePerCore*env.Cores())
	c.TrialEvery = cmp.Or(c.TrialEvery, 2*time.Second)
	s := &Store{
		Config:     c,
		self:       c.Disk.Node(),
		memory:     newMemory(c.Memory),
		sending:    newPeerPool(maxSending),
		receiving:  make(slots, maxReceiving),
		checking:   make(slots, 2),
		catchingUp: fetchLine{places: catchUpPlaces(env.Cores())},
		rebuilding: make(slots, 1),
		donating:   make(slots, 1),
		groups:     groupSet{byShard: map[ident.Shard]*group{}},
		reach:      reach{asked: make(chan struct{}, 1), failures: map[ident.Node]uint32{}},
		busyPeers:  busyPeers{},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	zztrace.Self = uint64(s.self)
	s.clock.advance()
	s.Peers = newPeerGate(c, &s.clock)
	s.room = copyRoom{disk: c.Disk, log: c.Env.Log}
	s.metrics = newMetrics(s)
	s.writer = startWriter(s)
	s.scheduler = newCommitScheduler(s.writer.start, c.Transport.NewCork(), c.Env.Now, c.BusyRate)
	c.Transport.OnSilence(s.replaceSilent)
	c.Transport.HandlePoster(s.Peers.connected)
	c.Transport.HandlePost(transport.KindRaft, s.receive)
	c.Transport.AfterPosts(s.writer.startHeard)
	c.Transport.HandlePost(transport.KindChecksum, s.receiveChecksum)
	c.Transport.HandleBulkCall(transport.KindFetch, streamTimeout, s.serveFetch)
	c.Transport.HandleStream(transport.KindSnapshot, s.receiveSnapshot)
	return s
}

// Start opens the replicas on the disk, and lets them vote. The caller must
// have trusted the disk. If that took [disk.Disk.TrustUnproven], they first ask their peers: see rejoin.go.
func (s *Store) Start() error {
	return s.rebuild(func() error {
		shards, err := savedShards(s.Disk.DB)
		if err != nil {
			return err
		}
		for _, shard := range shards {
			if err := s.open(shard); err != nil {
				return err
			}
		}
		s.started.Store(true)
		s.tasks.Go(s.tickLoop)
		s.tasks.Go(s.checkLoop)
		trials := prober{
			self: s.self, every: s.TrialEvery, peers: s.willingPeers,
			transport: s.Transport, clock: &s.clock, health: &s.health, reach: &s.reach,
		}
		s.tasks.Go(func() { trials.run(s.ctx) })
		return nil
	})
}

// Close stops all replicas. The disk stays open.
func (s *Store) Close() {
	s.cancel()
	s.started.Store(false)
	s.rebuilding <- struct{}{} // for good
	// A replica may finish a split as it stops, and leave one more.
	for groups := s.groups.all(); len(groups) > 0; groups = s.groups.all() {
		for _, g := range groups {
			s.shut(g)
		}
	}
	s.tasks.Wait()
	s.writer.close()
}

// rebuild runs f while no other replica is being replaced or removed.
func (s *Store) rebuild(f func() error) error {
	if err := s.rebuilding.take(s.ctx); err != nil {
		return err
	}
	defer s.rebuilding.give()
	return f()
}

func (s *Store) open(shard ident.Shard) error {
	g, err := s.openGroup(shard)
	if err != nil {
		return err
	}
	s.groups.add(g)
	g.stopIfObsolete()
	return nil
}

func (s *Store) shut(g *group) {
	g.stop()
	s.groups.remove(g)
}

func (s *Store) machine(shard ident.Shard) Machine {
	if shard == ident.Directory {
		return s.Directory
	}
	return s.Actors
}

func (s *Store) now() tick { return s.clock.now() }

func (s *Store) tickLoop() {
	var logs []keptLog
	for due := time.Now(); ; {
		s.fit.Store(s.Advisor.Fit())
		s.fitForDirectory.Store(s.FitForDirectory != nil && s.FitForDirectory())
		s.health.noteWait(max(time.Since(due), s.Queue.Delay()))
		s.lazy.wake()
		s.scheduler.review(s.pressure.pressed)
		now := s.clock.advance()
		if now%beat == 0 {
			s.health.syncs.note(s.Disk.SyncTime())
			if s.Env.Busy != nil {
				overloaded := s.Queue != nil && s.Queue.Strained() // slow commits need the catch-up most
				s.pressure.note(time.Now(), s.Env.Busy(), overloaded)
				s.throttle.review(s.pressure.pressed, overloaded || s.scheduler.policy.busy())
			}
		}
		s.handBacks.noteCatchUp(catchUpState{
			copying: s.catchingUp.inUse() || len(s.receiving) > 0, spare: s.pressure.spare, flushesLag: s.Disk.DB.FlushesLag(),
		}, now)
		logs = logs[:0]
		for _, g := range s.groups.all() {
			g.do(func() {
				g.tick(now)
				logs = append(logs, g.keptLog())
				s.busyPeers.note(g.feeder(), now)
			})
		}
		s.logs.review(logs, s.logLimit())
		s.busyPeers.each(now, s.Transport.Watch)
		s.health.endCensus(now)
		rest := s.Env.Pulse.Until(tickEvery)
		if due = time.Now().Add(rest); !wake.After(s.ctx, rest) {
			return
		}
	}
}

// Leading counts the shards that this node leads or is still handing over.
func (s *Store) Leading() (n int) {
	for _, st := range s.Replicas() {
		if st.Leader == s.self {
			n++
		}
	}
	return n
}

// Progress tells how far each replica has applied its log, and whether it is a leader
// with something left to do: an entry to commit and apply, or a [Lead] to begin.
func (s *Store) Progress(tell func(shard ident.Shard, applied uint64, waiting bool)) {
	for _, g := range s.groups.all() {
		g.mu.Lock()
		applied := g.applied.Index
		waiting := g.role == raft.StateLeader && (applied < g.entries.last || g.lead == nil && g.fit())
		g.mu.Unlock()
		tell(g.shard, applied, waiting)
	}
}

// Status is how a replica stands.
type Status struct {
	Descriptor
	Leader                ident.Node
	Term, Commit, Applied uint64
	LastTerm, LastIndex   uint64
	Log                   ident.Outline // from Commit on, at least
	// Trailed is set if some other replica, perhaps a dead one, lacks what was committed a beat ago.
	Trailed bool
	// SplitTo, unless zero, is the upper half of a split that is in the log and not applied.
	SplitTo ident.Shard
	// Opening differs whenever the rows may have changed by other means than entries, as by a snapshot.
	Opening uint64
}

// Replicas reports on this node's replicas, by shard.
func (s *Store) Replicas() []Status {
	groups := s.groups.all()
	list := make([]Status, 0, len(groups))
	for _, g := range groups {
		list = append(list, g.status())
	}
	return list
}

// Holdings lists all the replicas and remnants on the disk. Unlike [Store.Replicas] it
// never misses one that is not open yet, or is being replaced. And no crash can take back what it lists.
func (s *Store) Holdings() (replicas, remnants []Status, err error) {
	err = s.rebuild(func() (err error) {
		if !s.started.Load() {
			return errNotStarted
		}
		// A split adds its upper half before it narrows the lower, so a second look finds that.
		for count := -1; count != s.groups.count(); count = len(replicas) {
			replicas = s.Replicas()
		}
		remnants, err = s.Remnants()
		return err
	})
	if err == nil {
		err = s.awaitSynced()
	}
	return replicas, remnants, err
}

func (g *group) status() Status {
	g.mu.Lock()
	defer g.mu.Unlock()
	st := Status{
		Descriptor: g.desc, Term: g.hard.term, Commit: g.hard.commit, Applied: g.applied.Index,
		LastTerm: g.entries.lastTerm(), LastIndex: g.entries.last, Trailed: g.floor < g.commits[1], SplitTo: g.pendingSplit(),
		Log: g.entries.outline(g.hard.commit), Opening: g.opening,
	}
	if g.leader == g.id {
		st.Leader = g.store.self
	} else if p := g.peers.byID[g.leader]; p != nil {
		st.Leader = p.node
	}
	return st
}

// slots is a semaphore.
type slots chan struct{}

func (s slots) take(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s slots) give() { <-s }
