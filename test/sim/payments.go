package sim

import (
	"context"
	"net"
	"net/http"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/examples/parcelwise/payments"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/test/desk"
	"github.com/keelhaul/keelhaul/test/ledger"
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

// runParcelwise runs a node as Parcelwise's main does, on the node's own network.
func runParcelwise(ctx context.Context, cfg node.Config) (err error) {
	if cfg.Types, err = actor.Registry(freight.Shipments, freight.Accounts, freight.Bookings, ledger.Books, desk.Desks); err != nil {
		return err
	}
	transport := &http.Transport{DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return cfg.Env.Net.Dial(ctx, addr) }}
	if cfg.Services, err = actor.Services(payments.Provider("http://"+providerIP, transport)); err != nil {
		return err
	}
	return node.Run(ctx, cfg)
}
