package router

import (
	"fmt"
	"log/slog"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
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

// While a node's table lacks a split, both halves share one route. Let a call for the upper half wait
// for a host, and a peer that hosts the lower half be out of direct reach. A call for the lower half must
// then be tried and queued, and not end and begin searches ever deeper in the stack.
//
// This runs in real time, since virtual time would stand still meanwhile.

func TestBugStaleSplitRecurses(t *testing.T) {
	const gateway, lowerHost, third, middle = ident.Node(1), ident.Node(2), ident.Node(3), ident.Slices / 2
	ip := func(n ident.Node) string { return fmt.Sprint("10.0.0.", uint64(n)) }
	var members []placement.Member
	for n := gateway; n <= third; n++ {
		members = append(members, placement.Member{ID: n, Name: ip(n), Machine: ip(n), Addr: ip(n) + ":7000"})
	}
	table, err := placement.Found(1, 1, members, placement.Charter{Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	network := memnet.New(1)
	network.Cut([]string{ip(gateway)}, []string{ip(lowerHost)})

	// The host of the lower half answers as a router does. The upper half has no host yet.
	var held atomic.Pointer[time.Time]
	serveLower := func(_ ident.Node, payload []byte, answer func([]byte)) {
		request, _ := decodeRequest(payload)
		hosted := codec.Encode(&pb.Answer{Outcome: pb.Outcome_DONE, Hosted: &pb.Hosted{Version: 1, Bounds: []uint32{0, middle}}})
		switch probe := request.GetProbe(); {
		case probe != nil && probe.Known == 1:
			held.Store(new(time.Now()))
			time.AfterFunc(holdFor, func() { answer(hosted) })
		case probe != nil:
			answer(hosted)
		case sliceOf(request) < middle:
			answer(codec.Encode(&pb.Answer{Outcome: pb.Outcome_DONE, Json: []byte("{}")}))
		default:
			answer(codec.Encode(&pb.Answer{Outcome: pb.Outcome_NOT_HOST}))
		}
	}
	var r *Router
	for _, n := range []ident.Node{third, lowerHost, gateway} {
		e := env.System(slog.New(slog.DiscardHandler))
		e.Net = network.Host(ip(n))
		tr, err := transport.New(transport.Config{
			Env: e, Listen: ip(n) + ":7001", Self: n, Cluster: func() ident.Cluster { return 1 },
			Resolve: func(n ident.Node) (string, bool) { return ip(n) + ":7001", true },
		})
		if err != nil {
			t.Fatal(err)
		}
		defer tr.Close()
		if n == lowerHost {
			tr.HandleCall(transport.KindActor, serveLower)
		} else {
			h := host.New(host.Config{Env: e})
			defer h.Close()
			r = New(Config{
				Env: e, Self: n, Transport: tr, Host: h, Table: func() *placement.Table { return table },
				Willing: func(ident.Node) bool { return true }, Ready: func() *api.Error { return nil },
			})
			defer r.Close()
		}
		tr.Start()
	}
	var lower, upper ident.Actor
	for i := 0; lower.Key == "" || upper.Key == ""; i++ {
		if a := (ident.Actor{Type: "a", Key: fmt.Sprint(i)}); a.Slice() < middle {
			lower = a
		} else {
			upper = a
		}
	}
	read := func(a ident.Actor, patience time.Duration) <-chan *api.Error {
		done := make(chan *api.Error, 1)
		r.Read(a, api.Caller{}, nil, time.Now().Add(patience), func(result api.ReadResult) { done <- result.Err })
		return done
	}

	// A read of the upper half times out, and its search learns by way of the third node who has the lower.
	for end := time.Now().Add(10 * time.Second); held.Load() == nil; <-read(upper, 50*time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the rig is broken: no probe got through")
		}
	}
	if err := <-read(lower, time.Second); err != nil {
		t.Fatal("the rig is broken: ", err)
	}
	read(upper, api.DefaultTimeout) // is turned away, which also makes the gateway forget its go-between
	time.Sleep(50 * time.Millisecond)

	stacks := func() uint64 {
		sample := []metrics.Sample{{Name: "/memory/classes/heap/stacks:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64() >> 20
	}
	before, began := stacks(), time.Now()
	read(lower, api.DefaultTimeout)
	if grown, took := int(stacks()-before), time.Since(began); grown > 8 {
		t.Errorf("Read, which never blocks, took %v, and the stacks grew by %d MiB", took.Round(time.Millisecond), grown)
	}
}
