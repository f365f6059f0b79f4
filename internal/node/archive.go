package node

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive/shipping"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
)

func newArchiveAgent(l *life) *shipping.Agent {
	open := l.cfg.OpenStore
	if open == nil {
		open = objects.Open
	}
	return shipping.New(shipping.Config{
		Env: l.cfg.Env, Self: l.self.ID, Transport: l.transport, Disk: l.disk, Queue: l.queue, OpenStore: open,
		Table: l.directory.Table, Changed: l.directory.Changed, Configure: l.directory.SetArchiving, Origin: originOf,
		Alive: func(n ident.Node) bool { return l.members.View().Alive(n) },
		Now: func() time.Time {
			now, _ := l.members.Time()
			return now
		},
		Mark: l.host.Mark,
	})
}

// archiving takes an operator's orders about the archive, while the node is in a cluster that works.
type archiving struct {
	agent *shipping.Agent
	ready func() *api.Error
}

func (a archiving) Start(ctx context.Context, asked api.StartArchive) (api.Archiving, error) {
	if err := a.ready(); err != nil {
		return api.Archiving{}, err
	}
	return a.agent.Start(ctx, asked)
}

func (a archiving) Stop(ctx context.Context) (api.Archiving, error) {
	if err := a.ready(); err != nil {
		return api.Archiving{}, err
	}
	return a.agent.Stop(ctx)
}
