package sim

import (
	"context"
	"net"
	"net/http"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/examples/parcelwise/payments"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/internal/worker"
	"github.com/keelhaul/keelhaul/test/chains"
	"github.com/keelhaul/keelhaul/test/desk"
	"github.com/keelhaul/keelhaul/test/dossier"
	"github.com/keelhaul/keelhaul/test/early"
	"github.com/keelhaul/keelhaul/test/fatal"
	"github.com/keelhaul/keelhaul/test/ledger"
	"github.com/keelhaul/keelhaul/test/pressure"
	"github.com/keelhaul/keelhaul/test/rogue"
	"github.com/keelhaul/keelhaul/test/timetable"
	"github.com/keelhaul/keelhaul/test/workload"
)

const providerIP = "10.0.1.9"

// servePayments runs the payment provider, until stop is called.
func (s *simulation) servePayments() (stop func()) {
	l, err := s.net.Host(providerIP).Listen(providerIP + ":80")
	if err != nil {
		panic(err) // nothing else has this address
	}
	server := &http.Server{Handler: &s.provider}
	go func() { _ = server.Serve(l) }()
	return func() { _ = server.Close() }
}

// runTestbed runs a node as command testbed does, on the node's own network.
func (s *simulation) runTestbed(ctx context.Context, cfg node.Config, upgraded, lacksIndex bool, dead func() bool, die func()) (err error) {
	shipments := actor.With(freight.Shipments.WithFeed(), freight.ByStatus)
	if !lacksIndex {
		shipments = actor.With(shipments, workload.ByDigit)
	}
	types := append(rogue.Types(upgraded), shipments, freight.Accounts.WithFeed(), freight.Bookings, ledger.Books, desk.Desks, dossier.Dossiers, early.Orders)
	types = append(types, chains.Tallies)
	providers := []actor.Provider{rogue.Provider()}
	if s.Timetables {
		types = append(types, timetable.Timetables)
	}
	if s.Redoes {
		types = append(types, barriers)
	}
	if s.Pressure {
		types, providers = append(types, pressure.Types...), append(providers, s.pressure.Provider(cfg.Name, dead))
	}
	if s.Workers {
		var pool *worker.Pool
		if types, pool, err = withShipmentsInWorkers(ctx, &cfg, types, len(rogue.Types(upgraded))); err != nil {
			return err
		}
		defer pool.Close()
	}
	if cfg.Types, err = actor.Registry(types...); err != nil {
		return err
	}
	transport := &http.Transport{DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return cfg.Env.Net.Dial(ctx, addr) }}
	if cfg.Services, err = actor.Services(append(providers, payments.Paced("http://"+providerIP, transport, s.PaymentRate))...); err != nil {
		return err
	}
	fatal.Arm(&cfg, die)
	return node.Run(ctx, cfg)
}
