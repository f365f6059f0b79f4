package replication

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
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
	self      ident.Node
	writer    *writer
	scheduler *commitScheduler
	lazy      lazyAppliers
	handBacks handBacks
	openings  atomic.Uint64 // of replicas
	throttle  throttle
	bars      bars
	peerSeqs  *peerSeqs
	dispute   dispute
	strangers strangers
	reach     reach
	busyPeers busyPeers // the ticker's own
	metrics   metrics

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	started   atomic.Bool
	lowDiskAt atomic.Pointer[time.Time] // when a new replica's snapshot last found the disk too full
	unfitting sync.Map                  // likewise for a voter's: a refusedCopy by shard
	vouched   atomic.Bool
	vouchedAt atomic.Uint64 // the disk's sync number then
	fit       atomic.Bool   // the Advisor's word at the last tick

	fitForDirectory atomic.Bool // likewise
	vouchedLogs     vouchedLogs

	starved   atomic.Bool  // see starved.go
	slowUntil atomic.Int64 // likewise
	syncs     syncWatch
	census    census    // the ticker's own
	logs      logBudget // likewise
	resting   atomic.Bool
	ticks     atomic.Int64
	leading   atomic.Int64
	barriers  atomic.Uint64
	obsolete  atomic.Pointer[func(Descriptor) bool] // see obsolete.go

	doubted    atomic.Int64 // the tick after the last [Store.Doubt]
	completeAt atomic.Int64 // when no listed replica was last missing

	memory              *memory
	sending             *peerPool // places for snapshots
	receiving, checking slots
	catchingUp          fetchLine
	// rebuilding is held while a replica is replaced or removed. That waits for
	// the disk, so it is not a mutex.
	rebuilding slots
	donating   slots // see [Store.SendLog]

	mu     sync.RWMutex
	groups map[ident.Shard]*group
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
		rebuilding: make(slots, 1),
		donating:   make(slots, 1),
		groups:     map[ident.Shard]*group{},
		reach:      reach{asked: make(chan struct{}, 1), failures: map[ident.Node]uint32{}},
		bars:       bars{marks: map[ident.Node]uint64{}},
		peerSeqs:   newPeerSeqs(),
		busyPeers:  busyPeers{},
		strangers:  strangers{at: map[ident.Node]tick{}},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.ticks.Store(1)
	s.metrics = newMetrics(s)
	s.writer = startWriter(s)
	s.scheduler = newCommitScheduler(s.writer.start, c.Transport.NewCork(), c.Env.Now, c.BusyRate)
	c.Transport.OnSilence(s.replaceSilent)
	c.Transport.HandlePoster(s.connected)
	c.Transport.HandlePost(transport.KindRaft, s.receive)
	c.Transport.AfterPosts(func() {
		if s.writer.heard.Load() && s.scheduler.held.Swap(false) {
			s.scheduler.late.Stop()
		}
		s.writer.startHeard()
	})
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
		s.tasks.Go(s.reachLoop)
		return nil
	})
}

// Close stops all replicas. The disk stays open.
func (s *Store) Close() {
	s.cancel()
	s.started.Store(false)
	s.rebuilding <- struct{}{} // for good
	// A replica may finish a split as it stops, and leave one more.
	for groups := s.all(); len(groups) > 0; groups = s.all() {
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
	s.mu.Lock()
	s.groups[shard] = g
	s.mu.Unlock()
	g.stopIfObsolete()
	return nil
}

func (s *Store) shut(g *group) {
	g.stop()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.groups, g.shard)
}

func (s *Store) group(shard ident.Shard) *group {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.groups[shard]
}

// all lists the replicas by shard.
func (s *Store) all() []*group {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.SortedFunc(maps.Values(s.groups), func(a, b *group) int { return cmp.Compare(a.shard, b.shard) })
}

func (s *Store) count() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.groups)
}

func (s *Store) machine(shard ident.Shard) Machine {
	if shard == ident.Directory {
		return s.Directory
	}
	return s.Actors
}

func (s *Store) now() tick { return tick(s.ticks.Load()) }

// share is one replica's part of a budget.
func (s *Store) share(bytes int) int { return bytes / max(s.count(), 1) }

func (s *Store) tickLoop() {
	var late lateness
	var logs []keptLog
	for due := time.Now(); ; {
		s.fit.Store(s.Advisor.Fit())
		s.fitForDirectory.Store(s.FitForDirectory != nil && s.FitForDirectory())
		s.watchStarvation(&late, due)
		s.lazy.wake()
		s.scheduler.review(s.Env.Busy)
		now := tick(s.ticks.Add(1))
		if now%beat == 0 {
			s.syncs.note(s.Disk.SyncTime())
			s.throttle.review(s.Env.Busy, s.scheduler.round() != 0)
		}
		s.handBacks.noteCatchUp(catchUpState{
			copying: s.catchingUp.inUse() || len(s.receiving) > 0, spare: s.throttle.spare, flushesLag: s.Disk.DB.FlushesLag(),
		}, now)
		logs = logs[:0]
		for _, g := range s.all() {
			g.do(func() {
				g.tick(now)
				logs = append(logs, g.keptLog())
				s.busyPeers.note(g.feeder(), now)
			})
		}
		s.logs.review(logs, s.logLimit())
		s.busyPeers.each(now, s.Transport.Watch)
		s.noteCensus(s.census, now)
		s.census = census{}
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
	for _, g := range s.all() {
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
	groups := s.all()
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
		for count := -1; count != s.count(); count = len(replicas) {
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
	} else if p := g.peers[g.leader]; p != nil {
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
