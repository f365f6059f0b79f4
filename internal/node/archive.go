package node

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive/shipping"
	"github.com/keelhaul/keelhaul/internal/archive/standby"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/directory"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/internal/values/gate"
)

func (c Config) openStore(place string) (objects.Store, error) {
	if c.OpenStore != nil {
		return c.OpenStore(place)
	}
	return objects.Open(place)
}

func newArchiveAgent(l *life) *shipping.Agent {
	a := shipping.New(shipping.Config{
		Env: l.cfg.Env, Self: l.self.ID, Transport: l.transport, Disk: l.disk, Queue: l.queue,
		Table: l.directory.Table, Changed: l.directory.Changed, Configure: l.directory.SetArchiving, Origin: originOf,
		OpenStore: l.cfg.openStore, Alive: aliveIn(l), Now: agreedTime(l), Mark: l.host.Mark,
		InMajority: l.members.InMajority, LeaseSpell: l.members.LeaseSpell,
		ReadLog: func(ctx context.Context, shard ident.Shard, after, through replication.Position) (replication.Run,
			replication.Position, error) {
			return l.store.ReadLog(ctx, shard, after, through) // which is made later
		},
	})
	l.directory.Testify = a.Testify // each needs the other, and neither has started
	return a
}

func newStandbyAgent(l *life, release gate.Release) *standby.Agent {
	return standby.New(standby.Config{
		Env: l.cfg.Env, Self: l.self.ID, Name: l.cfg.Name, Transport: l.transport, OpenStore: l.cfg.openStore,
		Table: l.directory.Table, Changed: l.directory.Changed, Alive: aliveIn(l), Now: agreedTime(l),
		Mirror: func(ctx context.Context, m api.Mirror) error { return directory.Mirror(ctx, l.directory, m) },
		Room:   func(shard ident.Shard, bytes []byte) error { return l.roomToLoad(shard, api.Cargo{Rows: bytes}) },
		Judge: func(schemas string) error {
			record, err := gate.Parse(schemas)
			if err != nil {
				return err
			}
			return record.Judge(release).Err("")
		},
	})
}

func aliveIn(l *life) func(ident.Node) bool {
	return func(n ident.Node) bool { return l.members.View().Alive(n) }
}

func agreedTime(l *life) func() time.Time {
	return func() time.Time {
		now, _ := l.members.Time()
		return now
	}
}

const (
	standbyReason  = "the cluster is a standby, and serves only after `keelhaul promote`"
	unsealedReason = "it hosts nothing until its cluster has written to the archive, which shows that no standby was " +
		"promoted; see `keelhaul doctor`"
)

// awaitedOfArchive says why a node of a cluster that is open may not host yet.
func awaitedOfArchive(t *placement.Table) string {
	if t.Archive.NeedsLease() {
		return unsealedReason
	}
	return "it hosts nothing until its cluster has read the archive, which shows that the disks are no old copy; " +
		"see `keelhaul doctor`"
}

// closedReason says why a cluster that is in order takes no requests, if it does not.
func closedReason(t *placement.Table, successor string) string {
	switch {
	case successor != "":
		return "cluster " + successor + " has been promoted in place of this one, which has stopped for good"
	case t.Diverged():
		return "the cluster has stopped, since its archive has turns that its disks lack; see `keelhaul doctor`"
	case t.StandsBy():
		return standbyReason
	case t.Restoring:
		return "the cluster is being restored from a backup; if `keelhaul restore` was interrupted, run it again"
	}
	return ""
}

// archiving takes an operator's orders about the archive and the standby, while the node is in a cluster that works.
type archiving struct {
	agent   *shipping.Agent
	standby *standby.Agent
	// answering fails also if the cluster is closed, and inTouch only if the node is not in touch with it.
	answering, inTouch func() *api.Error
}

// ready lets orders through to a cluster that is closed by its archive, since one of them opens it.
func (a archiving) ready() *api.Error {
	if !a.agent.MayHost() {
		return a.inTouch()
	}
	return a.answering()
}

func (a archiving) Standby(ctx context.Context) (api.StandbyStatus, error) {
	if err := a.inTouch(); err != nil {
		return api.StandbyStatus{}, err
	}
	return a.standby.Status(ctx)
}

func (a archiving) Promote(ctx context.Context, asked api.Promote) (api.CutTimes, error) {
	if err := a.inTouch(); err != nil {
		return api.CutTimes{}, err
	}
	return a.standby.Promote(ctx, asked)
}

func (a archiving) Start(ctx context.Context, asked api.StartArchive) (api.Archiving, error) {
	if err := a.ready(); err != nil {
		return api.Archiving{}, err
	}
	return a.agent.Start(ctx, asked)
}

func (a archiving) Stop(ctx context.Context, asked api.StopArchive) (api.Archiving, error) {
	if err := a.ready(); err != nil {
		return api.Archiving{}, err
	}
	return a.agent.Stop(ctx, asked)
}
