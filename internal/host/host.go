// Package host runs the actors of the shards that this node leads.
//
// A message's way is: [Host.SendBatch] admits it to its actor's mailbox, a [lane]
// takes the turn and appends it to the journal, and the commit releases the
// reply, the outgoing mail and the timers. The lane does not wait for the
// commit, so a busy actor has many turns on their way at once. In return it
// keeps one rule: whatever it learns while a turn is unsaved, it tells nobody
// until that turn is saved.
//
// Everything in memory belongs to one journal session. When that ends, for any
// reason, all of it is dropped, and the next host (perhaps this node again)
// starts from the disk.
package host

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/host/guard"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/ops/outcomes"
	"github.com/keelhaul/keelhaul/internal/ops/tracing"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Besides an [*api.Error], which is final, a request may end in one of these.
// Both mean: find the actor's host and ask again.
var (
	// ErrNotHost means that this node did nothing with the request.
	ErrNotHost = errors.New("this node does not host the actor")
	// ErrLost means that it lost the shard, and a turn may or may not have committed.
	ErrLost = errors.New("the actor's host changed during the request")
)

// Config is what a [Host] needs.
type Config struct {
	Env      env.Env
	Name     string
	Types    app.Registry
	Services app.Services
	// Guard runs their code. By default it has no workers, and remembers no death.
	Guard *guard.Guard
	DB    disk.Reader
	// TokenFloor, unless nil, is the least token of a new fence.
	TokenFloor func() ident.Token
	Retention  func() time.Duration // as the cluster was founded
	// RetentionNow, unless nil, is the retention as an operator has set it, and the least that it has ever been.
	RetentionNow func() (now, least time.Duration)
	// Time gives the time of day, and one no later that has surely been reached. Timers fire
	// by the second. By default both are Env.Now.
	Time func() (now, reached time.Time)
	// TimerTime is the time of a timer's turn, which lies between those two. By default it is the second.
	TimerTime func() time.Time
	// Lineage is the same in a cluster and in those that are restored from it, and in no other.
	Lineage func() ident.Cluster
	// ClusterVersion is the newest that every member is known to speak.
	ClusterVersion func() uint32
	// CallHold says whether a shard's calls may leave. By default they always may.
	CallHold func(replication.Descriptor) journal.CallHold
	// ServiceHolds, unless nil, gives the holds that an operator has put on single services.
	ServiceHolds func() api.ServiceHolds
	// KnowsHolds, unless nil, reports whether ServiceHolds surely has every hold that has been answered.
	KnowsHolds func() bool
	// AwaitCallRate waits until a service's rate allows an attempt, unless ctx ends first. If it is nil, rates are ignored.
	AwaitCallRate func(ctx context.Context, service string, perSecond int) bool
	// Deliver gets a batch of one kind of mail to its receivers' hosts. It never blocks.
	Deliver func([]*Delivery)
	// Peers reaches [Host.Answer] on any node. By default there is only this one.
	Peers journal.Peers
	// Recovered gives, by this node's table, the epoch of a slice's shard and the cluster's history.
	Recovered func(ident.Slice) (uint32, ident.History)
	// SameDigests reports whether a message has the same digest under an earlier schema as under this program's. By default none is known to.
	SameDigests func(actorType, message string, schema uint32) bool
	// Gated, unless nil, says how this program's replies stand with the gate on deploys: see package members.
	Gated func() (gated, disputed bool)
	// HostOf says which node mail for a slice would go to now, or 0 if that is not known.
	HostOf func(ident.Slice) ident.Node
	// RoomFor says how short of space a shard's disks are. By default they never are.
	RoomFor  func(ident.Shard) Room
	Tracer   *tracing.Tracer // nil if there is none
	Outcomes *outcomes.Table // likewise
	// Fail is told when the disk cannot be read.
	Fail func(error)

	// Queue paces timers and outboxes. Memory is for the messages that await their turn or
	// its commit; the default is 96 MiB.
	Queue  *admission.Queue
	Memory *admission.Budget
	// Workspace is the bytes that turns and reads may work with. The default is 64 MiB.
	Workspace int64
	// Reads is how many reads of the disk may be under way. The default is 32.
	Reads int
	// MemoryBudget bounds the bytes of idle activations. The default is 128 MiB.
	MemoryBudget int64
	// Unpacked is for tests, in place of [maxUnpacked].
	Unpacked int
	// Eager is for simulations. It has a light load pack actors, look ahead and keep sends, as a heavy one does.
	Eager bool
	// TurnTimeout is how long a handler may run. The default is 2 s.
	TurnTimeout time.Duration
	// ParkAfter is how long mail or a timer must keep failing to be parked. The default is 15 s.
	ParkAfter time.Duration
}

// Host is all of a node's activations.
type Host struct {
	Config
	// IndexChecker wants to hear of the replicas, and of their entries. Without that, queries wait for each new host's check.
	IndexChecker *journal.IndexChecker

	outdated      outdated
	metrics       metrics
	complaint     rate.Sometimes // keeps a failing handler from flooding the log
	callComplaint rate.Sometimes // and a failing service
	services      map[string]service

	workspace    workspace
	forecasts    map[*app.Handler]*forecast
	views        map[string]*views       // by type
	timerWindows map[string]*timerWindow // likewise
	clients      admission.Accounts[api.Caller, client]
	refusals     admission.Accounts[string, admission.LastRefusal] // by token
	reads        *admission.Places                                 // see [journal.Config]

	shards             atomic.Pointer[[]*shard] // by range; replaced whole, under mu
	nFiring            atomic.Int64             // timers that have been taken from the disk
	requests           atomic.Uint64            // for any shard, but for queries of indexes
	routed             atomic.Uint64            // through this node, wherever to
	unsavedTimersLimit int                      // over all shards
	nAllowances        atomic.Int64             // actors that have timers firing
	relay              *relay

	nRetryingTurns, nRetryingCalls atomic.Int64 // actors; see [retries]
	crashWindow                    crashWindow
	workers                        workers
	hung                           hung
	slowActors                     slowActors
	spared                         atomic.Int64 // the unsaved bytes that no caller answers for: see [Host.CommitDelay]
	failures                       failureCache
	dropouts                       dropouts
	sweepPace                      sweepPace
	heat                           heat
	progress                       sync.Map // of *progress, by ident.Shard

	mu     sync.Mutex
	closed bool
	edited chan struct{} // closed when shards is next replaced
	leads  sync.WaitGroup
	quit   context.Context
	stop   context.CancelFunc
}

// New makes a host that has no shards yet.
func New(c Config) *Host {
	c.MemoryBudget = cmp.Or(c.MemoryBudget, 128<<20)
	c.Workspace = cmp.Or(c.Workspace, 64<<20)
	c.TurnTimeout = min(cmp.Or(c.TurnTimeout, 2*time.Second), app.LongestTimeout)
	c.ParkAfter = cmp.Or(c.ParkAfter, 15*time.Second)
	c.Memory = cmp.Or(c.Memory, admission.NewBudget(96<<20))
	if c.Eager {
		c.Unpacked = 1
	}
	if c.Time == nil {
		c.Time = func() (now, reached time.Time) {
			now = c.Env.Now()
			return now, now
		}
	}
	if c.TimerTime == nil {
		c.TimerTime = func() time.Time {
			_, reached := c.Time()
			return reached
		}
	}
	if c.RetentionNow == nil {
		c.RetentionNow = func() (now, least time.Duration) { return c.Retention(), c.Retention() }
	}
	if c.Lineage == nil {
		c.Lineage = func() ident.Cluster { return 0 }
	}
	if c.CallHold == nil {
		c.CallHold = func(replication.Descriptor) journal.CallHold { return journal.CallHold{} }
	}
	if c.SameDigests == nil {
		c.SameDigests = func(string, string, uint32) bool { return false }
	}
	if c.HostOf == nil {
		c.HostOf = func(ident.Slice) ident.Node { return 0 }
	}
	if c.Recovered == nil {
		c.Recovered = func(ident.Slice) (uint32, ident.History) { return 0, 0 }
	}
	if c.RoomFor == nil {
		c.RoomFor = func(ident.Shard) Room { return Room{} }
	}
	if c.Guard == nil {
		c.Guard = guard.Open(guard.Config{Env: c.Env, Program: invoke.Program{Types: c.Types, Services: c.Services}})
	}
	h := &Host{
		Config: c, services: map[string]service{},
		workspace: newWorkspace(c.Workspace), forecasts: map[*app.Handler]*forecast{}, views: map[string]*views{},
		reads:     admission.NewPlaces(cmp.Or(c.Reads, 32)),
		complaint: rate.Sometimes{Interval: time.Second}, callComplaint: rate.Sometimes{Interval: time.Second},
	}
	h.timerWindows, h.unsavedTimersLimit = map[string]*timerWindow{}, unsavedTimersPerCore*runtime.GOMAXPROCS(0)
	for _, typ := range c.Types {
		h.timerWindows[typ.Name] = &timerWindow{memory: c.Memory}
		h.views[typ.Name] = newViews(max(int(c.Workspace/workspacePerRun), 1))
		for message, handler := range typ.Handlers {
			h.forecasts[handler] = newForecast(max(int(c.Workspace/workspacePerRun), 1))
			h.forecasts[handler].name = typ.Name + "/" + message
			h.forecasts[handler].outcomes = c.Outcomes.Of(typ.Name, message)
		}
	}
	forCalls := newCallBudget(c.Memory.Limit(), len(c.Services))
	for name, s := range c.Services {
		h.services[name] = newService(s, forCalls)
	}
	h.IndexChecker = journal.NewIndexChecker(journal.IndexCheckerConfig{
		DB: c.DB, Queue: c.Queue, Indexes: c.Types.Indexes(), Program: c.Guard.Executable(), Index: h.index,
	})
	h.quit, h.stop = context.WithCancel(context.Background())
	h.workers.idle = make(chan task)
	h.shards.Store(new([]*shard))
	h.edited = make(chan struct{})
	h.metrics = newMetrics(h)
	h.relay = newRelay(h.quit, c, h.metrics.delivered)
	return h
}

// Close drops every shard, and waits for all but the handlers that hang.
func (h *Host) Close() {
	h.mu.Lock()
	h.closed = true
	h.mu.Unlock()
	h.stop()
	h.leads.Wait()
	h.IndexChecker.Close()
	h.relay.running.Wait()
	h.workers.close()
}

// Lead hosts a shard's actors for as long as this node leads its log.
func (h *Host) Lead(log journal.Log) {
	h.mu.Lock()
	if h.closed {
		h.mu.Unlock()
		return
	}
	h.leads.Add(1)
	h.mu.Unlock()
	defer h.leads.Done()

	say := h.Env.Log.With("shard", log.Descriptor().Shard)
	term := h.Guard.Poll(log.Context(), log.Descriptor().Shard, log.Descriptor().Voters())
	for {
		desc := log.Descriptor() // once, since it takes Raft's lock, and each turn asks for the hold
		session, err := journal.Fence(h.quit, journal.Config{
			Log: log, DB: h.DB, Node: h.Name, Retention: h.Retention(), Queue: h.Queue, Fail: h.Fail, Reads: h.reads,
			Indexes: h.Types.Indexes(), Keeping: h.Types.Keeping(), Feeds: fedTypes(h.Types), FeedBudget: func() int64 { return h.shardBudget() / feedTailPart },
			Program: h.Guard.Executable(), ClusterVersion: h.ClusterVersion, TokenFloor: h.TokenFloor, KeysByScope: h.Lineage().KeysByScope(),
			Lineage: h.Lineage(), CallHold: func() journal.CallHold { return h.CallHold(desc) },
			Checker: h.IndexChecker, RetentionNow: h.RetentionNow, AgendaBudget: func() int64 { return h.shardBudget() / agendaPart },
			Spend: func(bytes int) bool { return h.RoomFor(desc.Shard).spend(bytes, true) },
		})
		if err != nil {
			return
		}
		say.Debug("hosting", "token", session.Token())
		h.metrics.fences.Inc()
		<-term.Polled
		h.serve(session, term)
		if log.Context().Err() != nil || h.quit.Err() != nil {
			return
		}
		say.Warn("fencing again", "token", session.Token(), "because", context.Cause(session.Context()))
	}
}

func (h *Host) serve(session *journal.Session, term *guard.Term) {
	sh := newShard(h, session)
	sh.term = term
	var tasks sync.WaitGroup
	tasks.Go(sh.scan.run)
	tasks.Go(func() { fireTimers(sh) })
	tasks.Go(sh.calls.run)
	tasks.Go(sh.parking.run)
	tasks.Go(session.Maintain)
	tasks.Go(sh.sweeper.run)
	h.edit(func(shards []*shard) []*shard { return append(shards, sh) })

	select {
	case <-session.Context().Done():
	case <-h.quit.Done():
		session.Close()
	}
	h.edit(func(shards []*shard) []*shard {
		return slices.DeleteFunc(shards, func(s *shard) bool { return s == sh })
	})
	sh.close()
	tasks.Wait()
}

func (h *Host) edit(change func([]*shard) []*shard) {
	h.mu.Lock()
	defer h.mu.Unlock()
	shards := change(slices.Clone(*h.shards.Load()))
	slices.SortFunc(shards, func(a, b *shard) int { return cmp.Compare(a.session.Range().Start, b.session.Range().Start) })
	h.shards.Store(&shards)
	close(h.edited)
	h.edited = make(chan struct{})
}

// Ranges lists, in order, the slices whose actors this node runs. The version is never zero, and
// differs whenever a shard has been lost or gained, even by the same node. changed is closed then.
func (h *Host) Ranges() (ranges []ident.Range, version uint64, changed <-chan struct{}) {
	h.mu.Lock()
	shards, changed := *h.shards.Load(), h.edited
	h.mu.Unlock()
	sum := fnv.New64a()
	for _, sh := range shards {
		if s := sh.session; s.Context().Err() == nil {
			ranges = append(ranges, s.Range())
			_ = binary.Write(sum, binary.BigEndian, []uint64{uint64(s.Shard()), uint64(s.Token())})
		}
	}
	return ranges, sum.Sum64() | 1, changed
}

func (h *Host) shardOf(slice ident.Slice) *shard {
	h.requests.Add(1)
	return h.find(slice)
}

// find is shardOf for a request that has been counted.
func (h *Host) find(slice ident.Slice) *shard {
	shards := *h.shards.Load()
	i := sort.Search(len(shards), func(i int) bool { return shards[i].session.Range().Start > slice })
	if i == 0 || !shards[i-1].session.Range().Contains(slice) {
		return nil
	}
	return shards[i-1]
}

// Hosts reports whether this node runs the actors of a slice.
func (h *Host) Hosts(slice ident.Slice) bool {
	h.routed.Add(1)
	sh := h.find(slice)
	return sh != nil && sh.session.Context().Err() == nil
}

// lightUnsaved is what a caller's unsaved turns may come to, on one host, before it answers for the disks' delay.
const lightUnsaved = limits.EntryFull / 8

// CommitDelay is [journal.Session.CommitDelay] for a slice's shard, if the caller has a part in it.
// To hold back one that has next to nothing unsaved would shorten nobody's wait.
//
// But many such callers add up, and any may be the cause of mail and timers. Once
// all that is enough to put a shard behind by itself, every caller has a part.
//
// A line for reads counts too, since the admission queue sees only idle processors then. It is to slow the senders,
// and is never enough for a refusal.
func (h *Host) CommitDelay(slice ident.Slice, who api.Caller) time.Duration {
	reading, _ := h.reads.Delay()
	reading = min(reading, admission.MaxWait/2)
	if sh := h.shardOf(slice); sh != nil && (h.clients.Of(who).unsaved.Load() > lightUnsaved || h.spared.Load() > limits.EntryFull) {
		return max(sh.session.CommitDelay(), reading)
	}
	return reading
}

// Hosting lists the shards whose actors this node runs.
func (h *Host) Hosting() []api.Hosted {
	hosting := []api.Hosted{}
	for _, sh := range *h.shards.Load() {
		hosting = append(hosting, api.Hosted{Shard: sh.session.Shard(), Token: sh.session.Token()})
	}
	return hosting
}
