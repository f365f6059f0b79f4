// Package directory keeps the cluster's [placement.Table]: who is a member, and
// where each shard's replicas are and should be.
//
// The table is the state of one small Raft group. That group's leader admits
// nodes and plans repair (controller.go), but nothing that a send or a failover needs
// waits for it, since a cut may leave it on either side. Each node works from a
// copy on its own disk, and copies spread from any node to any other (copy.go).
//
// The table only states wishes. Moving a replica is a loop between two leaders,
// with no message that must arrive and nothing kept in memory:
//
//	directory's leader                    shard's leader (steer.go)
//	sets the row's Target   ── table ──▶  adds a learner, promotes it, removes a voter
//	records the new voters  ◀─ report ──  whenever the row is behind
//	clears the Target       ── table ──▶  (the node that left asks the voters, and deletes its replica: tidy.go)
//
// Either may die at any point, and its successor reads off what is left to do.
//
// The leader also moves hosting off slow and busy nodes (hosting.go).
//
// A cluster begins in found.go and takes in nodes in join.go. What to do when
// consensus itself is lost is in recover.go and survey.go, and setaside.go and replay.go have what a condemned disk adds.
// Each recovery founds a history, and meetings.go has what happens when two meet.
package directory

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// DefaultRepairAfter is long enough for a restart, and for most reboots.
const DefaultRepairAfter = time.Minute

// Config is what a directory needs.
type Config struct {
	Env       env.Env
	Disk      *disk.Disk
	Transport *transport.Transport
	Self      membership.Member

	// RepairAfter is how long a member may be away before its replicas are
	// rebuilt elsewhere; [DefaultRepairAfter] if zero. The value that counts is
	// that of the node which leads the directory.
	RepairAfter time.Duration
	Load        Load // may be nil
	// Schemas gives the record of this program's schemas alone, for a cluster version. A cluster that this node founds begins with it. It may be nil.
	Schemas func(version uint32) string
	// MayJoin, unless nil, can keep the node from asking for a seat in a cluster with that table.
	MayJoin func(*placement.Table) error
	// Baseline is the cluster version that every node speaks which can still take part.
	Baseline uint32
	// MostReplicas, unless zero, is how many shards' replicas the node has the memory for. No cluster is founded with more.
	MostReplicas int
	// Rewound is called as the node enters a history that was planned from its old folder. The disk is current in that.
	Rewound func()
	// Testify, unless nil, asks the cluster's archive what a recovery's plan would give up of it.
	Testify func(context.Context, *placement.Table, api.Recovery) *api.ArchivedTurns
}

// Load is the work that a node does as a host.
type Load interface {
	// Turns tells how many turns each shard that it hosts has committed.
	Turns(tell func(ident.Shard, ident.Token, uint64))
	// Sweeps tells of each whether its sweep of old values has ended, if that is known yet.
	Sweeps(tell func(slices ident.Range, epoch uint32, ended bool))
	// Overloaded reports whether it has lately refused work, or kept some waiting for long, and whether it
	// was short of something of its own.
	Overloaded() (overloaded, strained bool)
	// Outdated reports whether the node's release may be unable to read some stored values, and in which shards of other nodes it has found such.
	Outdated() (bool, []ident.Shard)
}

// Directory is one node's part in keeping the table.
type Directory struct {
	Config
	members *membership.Membership
	store   *replication.Store
	started atomic.Bool // set once those two are
	created time.Time
	second  atomic.Uint64 // the node that this process last admitted to a cluster of one; see second.go

	greeter *greeter
	// rewindsTo is the history of the latest plan from old folders that this process was asked to confirm.
	rewindsTo atomic.Uint64

	table   atomic.Pointer[placement.Table]
	changed atomic.Pointer[chan struct{}]
	// adopting is held while the copy changes, which takes a sync. It also guards
	// reservation, so that a node cannot promise itself and enrol at once.
	adopting    chan struct{}
	reservation reservation

	confirming atomic.Int32 // how many plans this node is carrying out; see [Directory.checkSoleCoordinator]

	leapRequest leapRequest
	holdSaved   quorumSave

	rumour     rumour
	absences   absences
	surveyor   surveyor
	controller atomic.Pointer[controller] // while this node leads the directory
	leader     atomic.Uint64              // the node that last answered as its leader
	refusal    atomic.Pointer[string]     // why this node was last refused admission

	ctx     context.Context // ends at Close
	stop    context.CancelFunc
	mu      sync.Mutex // orders the start of a call's goroutine before Close's wait
	calls   int        // being served; guarded by mu
	running sync.WaitGroup
}

// New loads the node's copy of the table, and registers with the transport.
func New(c Config) (*Directory, error) {
	c.RepairAfter = cmp.Or(c.RepairAfter, DefaultRepairAfter)
	t, err := copied.read(c.Disk.DB)
	if err != nil {
		c.Disk.Fail(err)
		return nil, c.Disk.Err()
	}
	d := &Directory{Config: c, created: time.Now(), absences: absences{grace: c.RepairAfter}, adopting: make(chan struct{}, 1)}
	if d.greeter, err = newGreeter(d, t); err != nil {
		c.Disk.Fail(err)
		return nil, c.Disk.Err()
	}
	d.rumour.wake, d.rumour.unchecked = make(chan struct{}, 1), map[ident.Node]time.Time{}
	d.leapRequest.made = make(chan struct{}, 1)
	d.ctx, d.stop = context.WithCancel(context.Background())
	d.surveyor.take = d.takeInventory
	d.table.Store(t)
	d.changed.Store(new(make(chan struct{})))
	c.Transport.HandleCall(transport.KindDirectory, d.handle)
	c.Transport.HandleCall(transport.KindHistories, d.handle)
	c.Transport.HandleStream(transport.KindReplay, d.sendLog)
	return d, nil
}

// Start begins to follow the cluster. The store need not have started.
func (d *Directory) Start(m *membership.Membership, s *replication.Store) {
	d.members, d.store = m, s
	s.StopObsolete(d.obsolete)
	d.greeter.obey(d.greeter.meetings())
	if t := d.Table(); t != nil {
		d.seat(t)
	}
	d.started.Store(true)
	d.Env.Metrics.MustRegister(collector{d})
	d.running.Go(d.follow)
	d.running.Go(d.watchAbsences)
	d.running.Go(d.greeter.run)
	d.running.Go(d.tidy)
	d.running.Go(func() { d.leapRequest.run(d) })
	d.running.Go(d.supersedeSetAside)
	if d.Self.SetAside {
		d.Env.Log.Warn(d.Waiting())
	}
}

// Close stops the directory's goroutines, and makes calls of Lead return.
func (d *Directory) Close() {
	d.mu.Lock()
	d.stop()
	d.mu.Unlock()
	d.running.Wait()
	d.Env.Metrics.Unregister(collector{d})
}

// Table is this node's copy. It is nil until the node founds or joins a cluster.
func (d *Directory) Table() *placement.Table { return d.table.Load() }

// Changed is closed at the next change of Table. Take it before looking at that.
func (d *Directory) Changed() <-chan struct{} { return *d.changed.Load() }

// Lead does what the leader of a group owes the directory, until the lead is over.
func (d *Directory) Lead(l *replication.Lead) {
	ctx, cancel := context.WithCancel(l.Context())
	defer cancel()
	defer context.AfterFunc(d.ctx, cancel)()

	var controlling sync.WaitGroup
	defer controlling.Wait()
	if l.Descriptor().Shard == ident.Directory {
		controlling.Go(func() { d.runController(ctx, l) })
	}
	d.steer(ctx, l)
}

// pause waits for d to pass or either channel to fire, and reports whether ctx
// is still alive. A nil channel never fires.
func pause(ctx context.Context, d time.Duration, a, b <-chan struct{}) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-a:
	case <-b:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
