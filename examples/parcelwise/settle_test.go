package main

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

// Real nodes are killed, one by one and then together, while they collect from a
// real HTTP server that fails, hangs until they give up, and answers twice.
func TestTheCustomerPaysOnce(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	provider, recorder := &workload.Provider{Hang: time.Hour}, checker.NewRecorder()
	c := clustertest.Start(t, cluster.Config{Payments: provider})
	config := workload.Config{Recorder: recorder, Provider: provider, Seed: 1, Shipments: 40}
	for _, n := range c.Nodes {
		config.Nodes = append(config.Nodes, workload.Node{Name: n.Name, URL: n.URL})
	}
	load := workload.New(config)
	defer load.Close()

	func() {
		ctx, stop := context.WithCancel(t.Context())
		var loading sync.WaitGroup
		defer loading.Wait()
		defer stop()
		loading.Go(func() { load.Run(ctx) })
		for _, victims := range [][]*cluster.Node{c.Nodes[:1], c.Nodes[1:2], c.Nodes[2:], c.Nodes} {
			time.Sleep(time.Second)
			fault := checker.Fault{Kind: "kill", Start: recorder.Now(), Outage: len(victims) > 1}
			for _, n := range victims {
				n.Kill()
			}
			time.Sleep(time.Second)
			fault.End = recorder.Now()
			recorder.Fault(fault)
			for _, n := range victims {
				must(n.Start())
			}
			must(c.AwaitWhole(ctx))
		}
	}()
	must(load.Settle(t.Context()))

	h := recorder.History()
	must(checker.Check(h).Err(checker.Minority, checker.Disks))
	var taken, settled int64
	paid := map[string]bool{}
	for _, d := range h.Debits {
		if d.Paid && !paid[d.Key] {
			taken, paid[d.Key] = taken+d.Cents, true
		}
	}
	for _, f := range h.Finals {
		settled += f.State.SettledCents
	}
	t.Logf("%d requests made %d payments, of %d cents in all", len(h.Debits), len(paid), taken)
	if taken == 0 || taken != settled {
		t.Errorf("the provider took %d cents, and the accounts show %d as settled", taken, settled)
	}
}
