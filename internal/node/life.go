package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/archive/shipping"
	"github.com/keelhaul/keelhaul/internal/archive/standby"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/directory"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/witness"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/gateway/router"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/host/guard"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/ops/outcomes"
	"github.com/keelhaul/keelhaul/internal/ops/tracing"
	"github.com/keelhaul/keelhaul/internal/ops/vitals"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/transport"
	"github.com/keelhaul/keelhaul/internal/values/gate"
)

// endTimeout bounds the end of a life, which a dead disk could hold up for ever.
const endTimeout = 10 * time.Second

// life is the node under one identity: its parts, wired together.
type life struct {
	cfg  Config
	self membership.Member

	disk       *disk.Disk
	queue      *admission.Queue
	transport  *transport.Transport
	members    *membership.Membership
	witness    *witness.Witness
	store      *replication.Store
	directory  *directory.Directory
	gate       *gate.Gate
	unreadable *unreadable
	guard      *guard.Guard
	host       *host.Host
	router     *router.Router
	monitor    *vitals.Monitor
	tracer     *tracing.Tracer // nil unless there is a collector
	backups    *backups
	archive    *shipping.Agent
	standby    *standby.Agent
	api        *gateway.Gateway

	wired  atomic.Bool    // gossip may call into the other parts
	chores sync.WaitGroup // which a stalled disk can hold up, so only end waits for them
	stalls stalls
	losses losses
	condition
}

// begin opens the disk and starts every part but the store, which waits until
// the disk is trusted. The parts call each other in circles, so they are given
// methods of the life, and none is started before all exist.
func begin(cfg Config) (*life, error) {
	l := new(life)
	cfg.Env.Log = slog.New(naming{cfg.Env.Log.Handler(), l.nameOf})
	cfg.Env.Pulse = new(env.Pulse)
	roster := new(rosterHosts)
	e, peers, memory := cfg.Env, cfg.peerEnv(roster), Memory(cfg.Memory)
	d, err := disk.Open(e, cfg.Data, cfg.Name, disk.WithMemory(memory.Store()), disk.WithSegments(cfg.SegmentBytes),
		disk.WithPage(cfg.Page))
	if err != nil {
		return nil, err
	}
	l.cfg, l.disk, l.self = cfg, d, membership.Member{
		ID: d.Node(), Cluster: d.Remembered(), SetAside: d.Cluster() != d.Remembered(),
		Version: cfg.ClusterVersion, Behind: d.Cluster() != 0,
		Name: cfg.Name, Addr: cfg.Advertise, URL: cfg.URL, Machine: cfg.Machine, Zone: cfg.Zone,
	}
	l.transport, err = transport.New(transport.Config{
		Env: peers, Listen: cfg.transportListen(), Self: d.Node(), Cluster: d.Remembered, Resolve: l.resolve,
		History: func() ident.History { return l.directory.History() },
		Dead:    func(id ident.Node) bool { return !l.members.View().Alive(id) },
		Memory:  admission.NewBudget(memory.share(answersShare)),

		AdmitsOldest: func() bool { return rollsOn(l.directory.Table()) },

		Gossip:    gossip{l},
		RoundTrip: func() time.Duration { return l.members.RoundTrip() },
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("--listen %s needs the next port as well: %w", cfg.Listen, err), d.Close())
	}
	release := gate.ReleaseOf(cfg.Types, cfg.Services, cfg.build())
	l.gate = gate.New(release, schemas{l}, e.Log)
	l.unreadable = newUnreadable(l)
	l.directory, err = directory.New(directory.Config{
		Schemas: release.Founding, MayJoin: schemas{l}.mayJoin,
		Env: e, Disk: d, Transport: l.transport, Self: l.self, RepairAfter: cfg.RepairAfter, Load: l,
		MostReplicas: memory.replicas(), Baseline: journal.Baseline, Rewound: l.rewound,
	})
	if err != nil {
		l.transport.Close()
		return nil, errors.Join(err, d.Close())
	}
	roster.follow(l.directory.Table)
	l.members, err = membership.Start(membership.Config{
		Env: peers, Self: l.self, Listen: cfg.Listen, Join: cfg.Join, Homes: d, Passed: d,
		Stamp: l.stamp, Heard: l.heard, Noted: l.noted, Signalled: l.signalled, NoLease: cfg.NoLease, Lie: cfg.Lie,
	})
	if err != nil {
		l.directory.Close()
		l.transport.Close()
		return nil, errors.Join(fmt.Errorf("cannot gossip on --listen %s: %w", cfg.Listen, err), d.Close())
	}
	l.transport.CheckPlaces(l.members)
	waiting := admission.NewBudget(memory.share(messagesShare))
	l.queue = admission.NewQueue(admission.Config{Env: e, Memory: waiting, Debt: d.Debt})
	d.PaceBy(l.queue)
	l.witness = witness.New(witness.Config{
		Env: e, Disk: d, Send: l.members.Note, SendVia: l.noteVia, Table: l.directory.Table, Alive: l.alive,
		Seeks: slices.ContainsFunc(cfg.Join, func(addr string) bool { return addr != cfg.Listen && addr != cfg.Advertise }),
	})
	l.backups = newBackups(l)
	l.tracer = tracing.New(tracing.Config{Env: e, Collector: cfg.OTLP, Sample: cfg.TraceSample, Node: cfg.Name, Version: cfg.Version})
	l.guard = guard.Open(guard.Config{
		Env: e, Program: invoke.Program{Types: cfg.Types, Services: cfg.Services}, Executable: cfg.Executable,
		Launch: cfg.GoWorker, Always: cfg.AlwaysInWorkers, Cores: cfg.Cores,
		Dir: cfg.Data, Self: d.Node(), Shards: l.shardsReplicas, Ask: l.askOfIncidents,
	})
	l.transport.HandleCall(transport.KindQuarantine, l.guard.Answer)
	l.host = host.New(host.Config{
		Env: e, Name: cfg.Name, Types: cfg.Types, Services: cfg.Services, Guard: l.guard, DB: d.DB, Fail: d.Fail, Tracer: l.tracer,
		Time:           l.members.Time,
		TimerTime:      l.members.TimerTime,
		Lineage:        func() ident.Cluster { return l.directory.Table().Lineage() },
		Retention:      func() time.Duration { return l.directory.Table().Retention },
		RetentionNow:   func() (now, least time.Duration) { return l.directory.Table().Retentions() },
		ClusterVersion: func() uint32 { return l.directory.Table().ClusterVersion },
		Deliver:        func(batch []*host.Delivery) { l.router.Deliver(batch) },
		Peers:          l.askHost,
		Recovered:      l.recovered,
		HostOf:         func(s ident.Slice) ident.Node { return l.router.HostOf(s) },
		CallHold:       l.callHold,
		ServiceHolds:   serviceHolds(l.directory),
		KnowsHolds:     knowsHolds(l),
		AwaitCallRate:  newCallRates(l).Await,
		TokenFloor:     l.directory.TokenFloor,
		SameDigests:    l.gate.SameDigests,
		Gated:          schemas{l}.Gated,
		RoomFor:        l.roomFor,
		Outcomes: outcomes.Open(outcomes.Config{
			Env: e, Types: cfg.Types, Build: cfg.Executable, File: e.FS.PathJoin(cfg.Data, "outcomes"),
		}),
		Queue:        l.queue,
		Memory:       waiting,
		Workspace:    cmp.Or(cfg.Workspace, memory.share(workspaceShare)),
		Reads:        memory.reads(),
		MemoryBudget: memory.cache(idleShare),
		TurnTimeout:  cfg.TurnTimeout,
		ParkAfter:    cfg.ParkAfter,
		Eager:        cfg.Eager,
	})
	l.archive, l.standby = newArchiveAgent(l), newStandbyAgent(l, release)
	l.store = replication.New(replication.Config{
		Env: e, Disk: d, Transport: l.transport, Observer: cfg.Observer, BusyRate: cfg.BusyRate,
		Gone:      l.gone,
		Excused:   func(peer ident.Node, silence time.Duration) bool { return l.witness.Excuses(peer, silence) },
		Listed:    l.listed,
		Roster:    l.roster,
		Archived:  l.archive.Archived,
		Directory: directory.Machine{}, Actors: journal.Machine{Cuts: l.backups.cuts, Checker: l.host.IndexChecker},
		Unprepared: l.host.IndexChecker.Unprepared, Advisor: l, FitForDirectory: l.sound, OnLead: l.lead, Queue: l.queue,
		Leased: l.leased, LeaseSpell: l.members.LeaseSpell, LeaseAge: l.members.LeaseAge, LeaseEnding: l.members.LeaseEnding,
		Memory: int(memory.share(replicationShare)), CacheBytes: int(memory.cache(tipsShare)), LogBytes: cfg.LogBytes, CheckEvery: cfg.CheckEvery,
	})
	l.router = router.New(router.Config{
		Env: e, Self: d.Node(), Transport: l.transport, Host: l.host, Queue: l.queue,
		Table: l.directory.Table, Willing: l.Willing, Ready: l.answering,
	})
	l.monitor = l.newMonitor()
	l.api = gateway.New(gateway.Config{
		Env: e, Types: cfg.Types, Actors: l.actors(), Receipts: l.router, Indexes: l.router, Cluster: cluster{l.directory, l}, Operator: operator{l.directory, cfg.Services}, Disks: cluster{l.directory, l}, Parking: l.router, Calls: l.router, Browser: l.router, Feeds: router.Feeds{Router: l.router},
		Recoveries: l.directory.Recoveries,
		Histories:  l.histories,
		TokenFloor: l.directory.TokenFloor,
		Schemas:    schemas{l},
		Stored:     l.router,
		Hosting:    l.router.Hosting,
		Speaks:     l.router.Speaks,
		Archive:    archiving{l.archive, l.standby, l.answering, l.inTouch},
		Monitor:    l.monitor, Backups: l.backups, Keys: cfg.gatewayKeys(), Hosts: cfg.apiHosts(), Origins: cfg.apiOrigins(), Queue: l.queue, Self: d.Node(),
		Memory: admission.NewBudget(memory.share(requestsShare)), Watchers: cfg.maxWatchers(),
		Retention: l.retention,
	})

	l.transport.HandleCall(transport.KindVouch, cluster{l.directory, l}.answerVouchAll)
	l.transport.Start()
	l.directory.Start(l.members, l.store)
	l.wired.Store(true)
	e.Log.Info("started", "id", d.Node(), "api", cfg.URL, "gossip", cfg.Advertise, "data", cfg.Data)
	return l, nil
}

// retention is the least that the cluster has had, and so all that an id is sure of. It is zero until the node has a table.
func (l *life) retention() time.Duration {
	if table := l.directory.Table(); table != nil {
		_, least := table.Retentions()
		return least
	}
	return 0
}

// live returns nil once ctx has ended and the shards are handed over, and an
// error as soon as the disk has failed or the application has taken the processors.
func (l *life) live(ctx context.Context) error {
	living, stop := context.WithCancel(ctx)
	checked := make(chan struct{})
	go func() {
		defer close(checked)
		l.witness.Check(living)
	}()
	l.chores.Go(func() { l.rest(living) })
	l.chores.Go(func() { l.watchShards(living) })
	l.chores.Go(func() { l.watchRoom(living) })
	l.chores.Go(func() { l.guard.Keep(living) })
	l.chores.Go(func() { l.watchReach(living) })
	l.chores.Go(func() { l.checkIndexes(living) })
	l.chores.Go(func() { l.archive.Watch(living) })
	l.chores.Go(func() { l.standby.Run(living) })
	l.chores.Go(func() { l.host.Outcomes.Keep(living) })
	moved := make(chan error, 1)
	go func() {
		moved <- l.awaitMove(living)
		stop()
	}()
	spinning := make(chan error, 1)
	go func() {
		spinning <- l.guard.AwaitSpinning(living)
		stop()
	}()
	refused := make(chan error, 1)
	go func() {
		refused <- l.gate.Run(living)
		stop()
	}()
	l.supervise(living, checked)
	stop()
	<-checked
	if err := <-refused; err != nil {
		return err
	}
	if err := <-spinning; err != nil {
		return err
	}
	if err := <-moved; err != nil && ctx.Err() == nil {
		return cmp.Or(l.disk.Err(), err)
	}
	if l.disk.Err() == nil {
		l.leave()
	}
	return l.disk.Err()
}

// leased also asks the hypervisor, since a group's only voter commits and reads without any Raft message.
func (l *life) leased() bool { return !l.disk.Restored() && l.members.InMajority() }

func (l *life) roster() (ids []ident.Node) {
	for _, m := range l.directory.Table().Members {
		ids = append(ids, m.ID)
	}
	return ids
}

// shardsReplicas has the replicas of each shard of which this node is one.
func (l *life) shardsReplicas() (replicas [][]ident.Node) {
	if table := l.directory.Table(); table != nil {
		for i := range table.Shards {
			if nodes := table.Shards[i].Replicas; slices.Contains(nodes, l.self.ID) {
				replicas = append(replicas, nodes)
			}
		}
	}
	return replicas
}

// incidentsPatience is how long a peer may take to answer, before it is asked again.
const incidentsPatience = 5 * time.Second

func (l *life) askOfIncidents(peer ident.Node, question []byte, done func([]byte, error)) {
	l.transport.Go(peer, transport.KindQuarantine, question, time.Now().Add(incidentsPatience), done)
}

// end stops the parts, those that use another before it.
func (l *life) end() error {
	l.wired.Store(false)
	ended := make(chan error, 1)
	go func() {
		var gossip sync.WaitGroup // slow to stop, and no part needs it to run
		gossip.Go(func() {
			l.members.Leave()
			l.members.Close()
		})
		// Peers take a closed port as proof of death, so they fail over at once
		// even if the rest hangs.
		l.transport.Close()
		l.queue.Close()
		l.router.Close()
		l.directory.Close()
		l.store.Close()
		l.archive.Close()
		l.host.Close()
		l.guard.Close()
		l.monitor.Close()
		l.tracer.Close()
		l.backups.cuts.Close()
		l.chores.Wait()
		gossip.Wait()
		ended <- l.disk.Close()
	}()
	timeout := endTimeout
	if l.disk.Stalled() {
		timeout = time.Second
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(timeout):
		if l.leaving.Load() {
			// To stop without closing is no worse than a crash, and stopping is what was asked.
			l.cfg.Env.Log.Warn("stopping without waiting for the disk")
			return nil
		}
		return errors.New("the node is stopping without waiting for its disk")
	}
}

func (l *life) lead(lead *replication.Lead) {
	var both sync.WaitGroup
	defer both.Wait()
	if lead.Descriptor().Shard != ident.Directory {
		both.Go(func() {
			if l.backups.awaitRestore(lead) {
				l.hostAboveFloor(lead)
			}
		})
	}
	both.Go(func() { l.archive.Lead(lead) })
	both.Go(func() { l.standby.Lead(lead) })
	l.directory.Lead(lead)
}

// resolve prefers gossip's address for a peer, which follows a move at once.
func (l *life) resolve(id ident.Node) (addr string, ok bool) {
	if m, ok := l.members.View().Member(id); ok {
		return membership.TransportAddr(l.members.Locate(id, m.Addr)), true
	}
	if t := l.directory.Table(); t != nil && t.Seated(id) {
		return membership.TransportAddr(l.members.Locate(id, t.Member(id).Addr)), true
	}
	return "", false
}

func (l *life) alive() map[ident.Node]string {
	names := map[ident.Node]string{}
	own := l.directory.History()
	for _, m := range l.members.View().Members() {
		if !own.Differs(m.History) { // or it would never answer
			names[m.ID] = m.Name
		}
	}
	return names
}

func (l *life) stamp() (s membership.Stamp) {
	s.Required = directory.RequiredForCalls(l.directory.Table()) // with the very first answer that can give a lease
	if !l.wired.Load() {
		return s
	}
	if t := l.directory.Table(); t != nil {
		s.Table, s.Syncs = t.Version, l.witness.Stamp()
	}
	return s
}

func (l *life) heard(from ident.Node, s membership.Stamp) {
	if l.wired.Load() {
		l.disk.Glimpse(from, s.Syncs)
		l.directory.Checked(from, s.Syncs != 0)
		l.directory.Heard(from, s.Table)
		l.directory.Sighted(from, s.History, s.Halted)
	}
}

func (l *life) noteVia(via, to ident.Node, note []byte) {
	l.members.NoteVia(via, to, note)
	l.members.NoteAlongContacts(to, note) // for a peer that no single node joins to this one
}

func (l *life) noted(from ident.Node, note []byte) (reply []byte) {
	if !l.wired.Load() {
		return nil
	}
	return l.witness.Noted(from, note)
}
