package router

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/transport"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/must"
)

// A read waits for a shard's host. Then the node learns of a forced recovery from a table that never had that shard.
func TestBugRecoveredTableLacksAShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table atomic.Pointer[placement.Table]
		found := func(shards int) {
			next, err := placement.Found(1, 1, []placement.Member{{ID: 1, Name: "a", Machine: "a"}}, placement.Charter{Shards: shards})
			must.Do(t, err)
			table.Store(next)
		}
		found(64)
		e := env.Env{Now: time.Now, Rand: env.Seeded(1, 1), Net: memnet.New(1).Host("10.0.0.1"), Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)}
		tr, err := transport.New(transport.Config{
			Env: e, Listen: "10.0.0.1:7001", Self: 1, Cluster: func() ident.Cluster { return 1 }, Resolve: func(ident.Node) (string, bool) { return "", false },
		})
		must.Do(t, err)
		defer tr.Close()
		h := host.New(host.Config{Env: e})
		defer h.Close()
		r := New(Config{Env: e, Self: 1, Transport: tr, Host: h, Table: table.Load, Willing: func(ident.Node) bool { return true }, Ready: func() *api.Error { return nil }})
		defer r.Close()
		tr.Start()

		actor := ident.Actor{Type: "a", Key: "b"}
		waitsFor := table.Load().Locate(actor.Slice()).ID
		done := make(chan *api.Error, 1)
		r.Read(actor, api.Caller{}, nil, time.Now().Add(3*time.Second), func(result api.ReadResult) { done <- result.Err })
		time.Sleep(time.Second)
		if found(1); table.Load().Shard(waitsFor) != nil {
			t.Fatal("the story failed: the shard is still there")
		}
		if err := <-done; !api.HasCode(err, api.CodeUnavailable) {
			t.Errorf("the read ends with %v", err)
		}
	})
}
