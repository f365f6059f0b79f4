package node

import (
	"context"
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/directory"
	"github.com/keelhaul/keelhaul/internal/host/callrate"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// operator is the directory as a [gateway.Operator], with the names of the program's services.
type operator struct {
	*directory.Directory
	services app.Services
}

// HoldService takes no misspelt name for a service's.
func (o operator) HoldService(ctx context.Context, order api.ServiceHold) (held api.HeldService, _ error) {
	if t := o.Table(); t != nil && o.services[order.Service] == nil && t.ServiceHolds[order.Service] == nil {
		const why = "this node's program has no service %.70q, only %q"
		return held, api.Errorf(api.CodeNotFound, why, order.Service, slices.Sorted(maps.Keys(o.services)))
	}
	return directory.ChangeServiceHold(ctx, o.Directory, order)
}

func (o operator) SetRetention(ctx context.Context, ms int64) error {
	return directory.SetRetention(ctx, o.Directory, ms)
}

func (o operator) ConfirmSettings(ctx context.Context, history string) error {
	return directory.ConfirmSettings(ctx, o.Directory, history)
}

func serviceHolds(d *directory.Directory) func() api.ServiceHolds {
	return func() api.ServiceHolds { return d.Table().ServiceHolds }
}

// newCallRates joins a node to the pacing of the services that have a rate.
func newCallRates(l *life) *callrate.Pacer {
	schedules := new(callrate.Schedules)
	l.transport.HandleCall(transport.KindCallRate, func(_ ident.Node, request []byte, answer func([]byte)) {
		answer(schedules.Answer(request))
	})
	return callrate.NewPacer(callrate.Config{
		Self: l.self.ID,
		Members: func() (alive []ident.Node, shared bool) {
			t, view := l.directory.Table(), l.members.View()
			for _, m := range t.Members {
				if view.Alive(m.ID) {
					alive = append(alive, m.ID)
				}
			}
			return alive, t.ClusterVersion >= api.ServiceHoldsVersion
		},
		Own: schedules,
		Ask: func(ctx context.Context, keeper ident.Node, request []byte) ([]byte, error) {
			return l.transport.Call(ctx, keeper, transport.KindCallRate, request)
		},
	})
}

// knowsHolds reports whether this node can have missed no hold of a service that an operator has been told is in force.
func knowsHolds(l *life) func() bool {
	return func() bool { return l.members.LeasedWith(l.directory.Table().Version) }
}
