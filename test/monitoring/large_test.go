package monitoring_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/ops/vitals"
)

const largeNodes, largeShards = 300, 2048

// largeCluster plays 300 nodes in three zones, of which the first few are down.
type largeCluster struct{ down, moving, split, stalled atomic.Int32 }

func (c *largeCluster) Vitals(context.Context) (*api.Vitals, error) {
	down, r := int(c.down.Load()), rand.New(rand.NewPCG(1, 1))
	name := func(n int) string { return fmt.Sprintf("parcelwise-%d", n) }
	v := &api.Vitals{TimeMs: time.Now().UnixMilli(), Reports: map[string]*api.Report{}, Cluster: api.Cluster{Standing: api.Standing{Node: name(299), InMajority: true}, Initialized: true}}
	for n := range largeNodes {
		node := api.Node{Name: name(n), State: api.NodeDead, Machine: name(n), Zone: "eu-west-1" + "abc"[n%3:][:1]}
		if n >= down {
			node.State = api.NodeAlive
			v.Reports[node.Name] = &api.Report{Keys: "k", Hosting: []api.Hosted{}, Load: api.Load{Turns: 200 + 100*rand.Float64()}}
		}
		v.Cluster.Nodes = append(v.Cluster.Nodes, node)
	}
	for i := range largeShards {
		const width = ident.Slices / largeShards
		s := api.ShardVitals{Route: api.Route{Placement: api.Placement{Shard: ident.Shard(i + 1)}, Start: ident.Slice(i * width), End: ident.Slice((i + 1) * width)}}
		s.Replicas = []string{name(i % largeNodes), name(3*r.IntN(100) + (i+1)%3), name(3*r.IntN(100) + (i+2)%3)}
		alive := slices.DeleteFunc(slices.Clone(s.Replicas), func(name string) bool { return v.Reports[name] == nil })
		if len(alive) < 3 {
			v.Cluster.Shards.UnderReplicated++
		}
		if len(alive) >= 2 {
			s.Host = alive[0]
		} else {
			v.Cluster.Shards.Unavailable++
		}
		if i < int(c.moving.Load()) {
			s.Target = []string{name(297), s.Replicas[1], s.Replicas[2]}
		}
		if i < int(c.stalled.Load()) {
			v.Cluster.Shards.Stalled++
			v.Reports[s.Host].Stalled = append(v.Reports[s.Host].Stalled, s.Shard)
		}
		if i < int(c.split.Load()) {
			left := s
			left.End, s.Start, s.Shard = s.Start+width/2, s.Start+width/2, s.Shard+largeShards
			v.Shards = append(v.Shards, left)
		}
		v.Shards = append(v.Shards, s)
	}
	v.Cluster.Shards.Total = len(v.Shards)
	v.Findings = vitals.Diagnose(v)
	return v, nil
}

func TestConsoleAt300Nodes(t *testing.T) {
	t.Parallel()
	chromium, c := need(t, "chromium", "google-chrome"), new(largeCluster)
	server := httptest.NewServer(gateway.New(gateway.Config{Env: env.System(slog.New(slog.DiscardHandler)), Monitor: c}))
	t.Cleanup(server.Close)
	b := browse(t, chromium, server.URL)

	b.counts(".tile", largeNodes)
	b.counts(".pips .whole", largeShards)
	if b.eval("document.querySelector('.board').getBoundingClientRect().bottom < innerHeight") != "true" {
		t.Error("the map does not fit on one screen")
	}
	if cut := b.eval("[...document.querySelectorAll('.tile b')].filter(b => b.scrollWidth > b.clientWidth).length"); cut != "0" {
		t.Errorf("%s names are cut short", cut)
	}

	c.down.Store(1)
	b.sees(".event", "parcelwise-0 down", "7 shards passed from parcelwise-0")
	b.show("300-failover")
	c.down.Store(130)
	b.counts(`.tile[data-condition="dead"]`, 130)
	b.sees("#verdict", "Critical")
	b.show("300-cut")
	c.down.Store(0)
	c.moving.Store(40)
	b.sees(".pair", "of 1,664 shards done", "joining parcelwise-297, leaving parcelwise-0")
	b.counts(".pips .moving", 40)
	b.show("300-repair")
	c.moving.Store(0)
	c.split.Store(5)
	b.sees(".event", "5 shards split", "Every shard is available")
	c.stalled.Store(2)
	b.sees(".event", "2 shards stalled")
	b.sees(".finding.critical", "nothing has committed, in shard 1, shard 2")
	b.counts(".pips .stalled", 2)
	c.stalled.Store(0)
	b.sees(".event", "No shard is stalled")
	b.do(chromedp.EmulateViewport(400, 800))
	b.show("300-phone")
}
