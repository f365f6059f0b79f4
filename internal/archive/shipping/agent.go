// Package shipping keeps a cluster's archive up to date.
//
// The directory's leader is the recorder. In each round, by default once a second, it
//
//  1. asks every shard's leader for its backup epoch;
//  2. has every shard enter a new epoch, which makes a consistent cut (see package journal's cut.go);
//  3. has each node upload the new entries of the shards that it leads, as one segment, and any base that is due;
//  4. writes a record of that, which has the cut if every shard has a base and all its entries since;
//  5. tells every node how far the archive now reaches, so that those logs can go.
//
// No turn waits for any of it. If the store is away, the logs are kept for as long as the disks
// have room. A shard whose log could not be kept begins a new generation, with a new base.
//
// draft.go has the recorder's decisions, and shipper.go a node's part. sentry.go stops a cluster that may have a
// successor, and renewer.go keeps up the lease without which it does. witness.go stops one that is an old copy.
package shipping

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// Config is what an [Agent] needs.
type Config struct {
	Env       env.Env
	Self      ident.Node
	Transport *transport.Transport
	Disk      *disk.Disk
	Queue     *admission.Queue
	// OpenStore is [objects.Open], but for simulations.
	OpenStore func(place string) (objects.Store, error)

	Table   func() *placement.Table
	Changed func() <-chan struct{} // closed at the table's next change
	// Configure changes the table's setting.
	Configure func(context.Context, api.Archiving) error
	Origin    func(*placement.Table) api.Origin
	Alive     func(ident.Node) bool
	// InMajority and LeaseSpell are those of the majority lease.
	InMajority func() bool
	LeaseSpell func() uint64
	// Now is the time of day that most nodes agree with.
	Now func() time.Time
	// Mark moves a shard that this node hosts into a backup epoch.
	Mark func(context.Context, api.Mark) (api.Marked, error)
	// ReadLog is [replication.Store.ReadLog].
	ReadLog func(ctx context.Context, shard ident.Shard, after, through replication.Position) (replication.Run,
		replication.Position, error)
}

// Agent is one node's part in the archive. It does nothing while there is none.
type Agent struct {
	cfg       Config
	place     *place
	keeper    keeper
	shipper   *shipper
	news      *newsboard
	writer    writer
	clearance clearance
	lease     *lease
	renewer   *renewer
	sentry    *sentry

	ctx     context.Context
	stop    context.CancelFunc
	mu      sync.Mutex // orders the start of a call's goroutine before Close's wait
	serving sync.WaitGroup
}

// New registers with the transport, and for metrics.
func New(c Config) *Agent {
	a := &Agent{cfg: c, clearance: clearance{disk: c.Disk}}
	a.ctx, a.stop = context.WithCancel(context.Background())
	a.place = &place{Config: c, ctx: a.ctx, call: a.call}
	a.news = &newsboard{log: c.Env.Log, settings: a.settings}
	a.shipper = &shipper{
		Config: c, bases: newBases(c), call: a.call, busy: make(chan struct{}, 1),
		leads: map[ident.Shard]*replication.Lead{},
	}
	a.lease = &lease{Config: c}
	a.renewer = &renewer{
		Config: c, lease: a.lease, place: a.place, writer: &a.writer, clearance: &a.clearance,
		call: a.call, news: make(chan struct{}, 1),
	}
	a.renewer.warning.Interval = time.Minute
	a.sentry = &sentry{Config: c, place: a.place, lease: a.lease, clearance: &a.clearance}
	c.Transport.HandleCall(transport.KindArchive, a.handle)
	a.registerMetrics()
	return a
}

// Close waits for all that reads the disk. The leads must be over.
func (a *Agent) Close() {
	a.mu.Lock()
	a.stop()
	a.mu.Unlock()
	a.serving.Wait()
	a.shipper.bases.running.Wait()
}

func (a *Agent) settings() api.Archiving {
	if t := a.cfg.Table(); t != nil {
		return t.Archive
	}
	return api.Archiving{}
}

// Archived is for [replication.Config].
func (a *Agent) Archived(shard ident.Shard) uint64 { return a.keeper.archived(a.settings(), shard) }

// Watch keeps the lease up, and looks out for a seal, until ctx ends.
func (a *Agent) Watch(ctx context.Context) {
	var all sync.WaitGroup
	all.Go(func() { a.renewer.keepBorrowing(ctx) })
	all.Go(func() { a.renewer.keepWriting(ctx) })
	a.sentry.run(ctx)
	all.Wait()
}

// MayHost is false while a successor may be at work, and on disks that the archive has shown to be old, or may yet.
func (a *Agent) MayHost() bool { return a.sentry.mayHost(a.cfg.Table()) }

// MayLead is true also while the node only waits for its logs to be compared with the archive.
func (a *Agent) MayLead() bool { return a.sentry.mayLead(a.cfg.Table()) }

// AwaitLeave waits until the node may host. It reports false at the end of ctx.
func (a *Agent) AwaitLeave(ctx context.Context) bool {
	for !a.MayHost() {
		if !wake.After(ctx, lookAgainSoon) {
			return false
		}
	}
	return true
}

// Successor is the standby that has sealed the archive, if one is known to have.
func (a *Agent) Successor() string { return a.sentry.successor(a.settings()) }

// Report is nil if there is no archive.
func (a *Agent) Report() *api.ArchiveReport {
	r := a.news.report(a.cfg.Now())
	if r == nil {
		return nil
	}
	t := a.cfg.Table()
	router, _ := a.place.of(r.Archiving)
	r.LinkTrouble = router.current().why
	r.AwaitsComparison = !t.Archive.NeedsLease() && !a.clearance.holds(t)
	if r.OldCopy = t.Diverged(); needsLease(t) {
		a.renewer.report(r)
	}
	return r
}

// Lead does what the leader of a group owes the archive, until the lead is over.
func (a *Agent) Lead(l *replication.Lead) {
	if l.Descriptor().Shard == ident.Directory {
		r := &recorder{
			Config: a.cfg, lead: l, place: a.place, lease: a.lease, writer: &a.writer,
			news: a.news, call: a.call, askPeers: a.renewer.borrow, clearance: &a.clearance,
		}
		r.run(l.Context())
		return
	}
	a.shipper.lead(l)
	a.shipper.bases.forget(l)
}

// Start begins an archive, goes on with one of this cluster's, or changes its schedule. Its errors are [*api.Error].
func (a *Agent) Start(ctx context.Context, asked api.StartArchive) (api.Archiving, error) {
	t := a.cfg.Table()
	next := api.Archiving{Place: strings.TrimRight(asked.Place, "/"), Mark: rand.Text()}
	next.StartedMs = a.cfg.Now().UnixMilli()
	var err error
	if next.ArchiveSchedule, err = asked.Or(t.Archive.ArchiveSchedule); err != nil {
		return next, err
	}
	switch {
	case len(next.Place) > maxPlace || !strings.HasPrefix(next.Place, "s3://") && !filepath.IsAbs(next.Place):
		return next, api.Errorf(api.CodeInvalid, "the place must be s3://BUCKET/PREFIX, or a folder's absolute path")
	case t.ClusterVersion < journal.ArchiveVersion:
		return next, api.Errorf(api.CodeConflict, "an archive needs cluster version %d, and this is at %d; "+
			"upgrade every node", journal.ArchiveVersion, t.ClusterVersion)
	}
	if err := cmp.Or(a.sentry.refusal(t), t.Archive.MayBecome(next.Place)); err != nil {
		return next, err
	}
	last, err := a.prepare(ctx, next, t)
	if err != nil {
		return next, api.Errorf(api.CodeConflict, "the nodes cannot archive to %s: %v", next.Place, err)
	}
	// The schedule is also for the cuts that are there, so one that goes on keeps it.
	if next.ArchiveSchedule, err = asked.Or(cmp.Or(t.Archive.ArchiveSchedule, last.Schedule)); err != nil {
		return next, err
	}
	err = a.cfg.Configure(ctx, next)
	return next, err
}

const maxPlace = 1024

// prepare marks the place, and returns its newest record.
func (a *Agent) prepare(ctx context.Context, settings api.Archiving, t *placement.Table) (*archive.Record, error) {
	store, err := a.cfg.OpenStore(settings.Place)
	if err != nil {
		return nil, err
	}
	there := archive.In(store)
	last, err := lastOf(ctx, there, t)
	if err != nil {
		return nil, err
	}
	return last, there.Mark(ctx, settings.Mark)
}

// Stop ends the archiving, and deletes nothing. It returns the setting that there was.
func (a *Agent) Stop(ctx context.Context, asked api.StopArchive) (api.Archiving, error) {
	t := a.cfg.Table()
	if t.ClusterVersion < journal.ArchiveVersion {
		return api.Archiving{}, nil
	}
	if err := a.sentry.mayStop(t, asked); err != nil {
		return api.Archiving{}, err
	}
	if t.Archive.On() && a.sentry.refusal(t) == nil { // the place of a cluster that has stopped is another's
		a.noteLeft(ctx, t)
	}
	return t.Archive, a.cfg.Configure(ctx, api.Archiving{})
}

// noteLeft is for a recovery from nodes that miss the stop: see [errLeft]. It cannot be insisted on,
// since the stop is also the way out when the place is gone.
func (a *Agent) noteLeft(ctx context.Context, t *placement.Table) {
	ctx, cancel := context.WithTimeout(ctx, mostPatience)
	defer cancel()
	if err := a.place.at(t.Archive).NoteLeft(ctx, t.Archive.StartedMs, t.History); err != nil {
		a.cfg.Env.Log.Warn("the archive's place cannot be told that it is left; have every node up before you found a "+
			"standby in another", "why", err)
	}
}

func (a *Agent) call(ctx context.Context, to ident.Node, ask request) (got answer, err error) {
	payload, _ := json.Marshal(ask) // plain structs
	if to == a.cfg.Self {
		payload, err = a.callSelf(ctx, payload)
	} else {
		payload, err = a.callPeer(ctx, to, payload)
	}
	if err == nil {
		err = json.Unmarshal(payload, &got)
	}
	return got, err
}

var errSilent = errors.New("it has fallen silent")

// callPeer gives up on a node that has fallen silent. An upload may take long, and the next round waits for it.
func (a *Agent) callPeer(ctx context.Context, to ident.Node, payload []byte) ([]byte, error) {
	const every = 500 * time.Millisecond
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		for wake.After(ctx, every) {
			if a.cfg.Transport.Silent(to) {
				giveUp(errSilent)
			}
			a.cfg.Transport.Watch(to)
		}
	}()
	answer, err := a.cfg.Transport.Call(ctx, to, transport.KindArchive, payload)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return answer, nil
}

func (a *Agent) callSelf(ctx context.Context, payload []byte) ([]byte, error) {
	answered := make(chan []byte, 1)
	a.handle(a.cfg.Self, payload, func(b []byte) { answered <- b })
	select {
	case b := <-answered:
		return b, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (a *Agent) handle(from ident.Node, payload []byte, reply func([]byte)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ctx.Err() != nil {
		return
	}
	a.serving.Go(func() {
		var ask request
		var done answer
		err := json.Unmarshal(payload, &ask)
		if err == nil {
			done, err = a.serve(from, ask)
		}
		if err != nil {
			done = answer{Trouble: err.Error()}
		}
		encoded, _ := json.Marshal(done) // plain structs
		reply(encoded)
	})
}

var errOtherSettings = errors.New("its table has other settings")

func (a *Agent) serve(from ident.Node, ask request) (answer, error) {
	settings := a.settings()
	if settings.Mark != ask.Mark || !settings.On() || ask.Followed && !settings.Followed {
		return answer{}, errOtherSettings
	}
	if ask.AsksLeave {
		leave := a.leave(settings)
		leave.Cleared = a.clearance.holds(a.cfg.Table())
		if history := a.cfg.Table().History; a.cfg.InMajority() && a.writer.ranOn(history, a.cfg.LeaseSpell()) {
			leave.RanOn = history
		}
		return leave, nil
	}
	if ask.Store != nil {
		router, _ := a.place.of(settings)
		return router.relay(*ask.Store)
	}
	if ask.Log != nil {
		return a.shipper.lend(a.ctx, *ask.Log)
	}
	if len(ask.Orders) > 0 {
		ctx, cancel := whileMarked(a.ctx, a.cfg, settings.Mark)
		defer cancel()
		return a.shipper.ship(ctx, a.place.at(settings), ask), nil
	}
	if n := ask.News; n != nil {
		a.sentry.heardAt.Store(new(time.Now()))
		a.renewer.heard(from)
		if n.Written {
			a.writer.Store(&writing{ask.History, a.cfg.LeaseSpell(), settings.Followed, true})
		}
		a.keeper.hear(settings, n.Shipped)
		if n.HasCut {
			a.news.noteCut(time.Duration(n.CutAgeMs) * time.Millisecond)
		}
		return answer{}, nil
	}
	ctx, cancel := context.WithTimeout(a.ctx, time.Duration(ask.PatienceMs)*time.Millisecond)
	defer cancel()
	standings := a.shipper.mark(ctx, ask.Epoch)
	// A forced recovery sets epochs back, so one between two shards' marks would leave no cut.
	if a.cfg.Table().History != ask.History {
		return answer{}, errOtherSettings
	}
	return answer{Standings: standings}, nil
}

// leave passes on only a lease that the node has. One whose table knows of no standby may host without.
func (a *Agent) leave(settings api.Archiving) answer {
	if age := a.lease.age(settings); age < archive.Lease && a.MayHost() {
		return answer{LeaseAge: &age, MayHost: true}
	}
	return answer{Stopped: settings.Successor != "" && len(a.shipper.leading()) == 0}
}

func (a *Agent) registerMetrics() {
	gauge := func(name, help string, read func(*api.ArchiveReport) int64) {
		promauto.With(a.cfg.Env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return float64(read(cmp.Or(a.Report(), new(api.ArchiveReport)))) / 1000
		})
	}
	gauge("keelhaul_archive_cut_age_seconds",
		"The age of the archive's newest cut that the node has heard of, or else of the archive; 0 if it is off.",
		func(r *api.ArchiveReport) int64 { return r.CutAgeMs })
	gauge("keelhaul_archive_cut_interval_seconds", "The archive's --cut-every; 0 if there is no archive.",
		func(r *api.ArchiveReport) int64 { return r.CutEveryMs })
	gauge("keelhaul_archive_lease_overdue_seconds",
		"How much is used up of a lease that is not being renewed; 0 while it is, or if the cluster has no standby.",
		func(r *api.ArchiveReport) int64 {
			if r.Lease == nil || !r.Lease.RunsDown {
				return 0
			}
			return archive.Lease.Milliseconds() - r.Lease.LeftMs
		})
}
