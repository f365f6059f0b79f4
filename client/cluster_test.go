package client_test

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

// The client knows only the node that fails, and it fails with messages in flight.
func TestRealNodeFailsUnderAPipeline(t *testing.T) {
	for name, fault := range map[string]func(*cluster.Node){"killed": (*cluster.Node).Kill, "paused": (*cluster.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			const actors, each = 30, 600
			victim := clustertest.Start(t, cluster.Config{Nodes: 3}).Nodes[0]
			c, err := client.New(client.Config{URLs: []string{victim.URL}, MaxPendingBytes: 1 << 20})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()

			ids := numbered(each)
			var acked atomic.Int64
			for i, id := range ids {
				if i == each/2 {
					fault(victim)
				}
				for a := range actors {
					m := payment("box-"+strconv.Itoa(a), id, client.InOrderNew)
					done := func(ack client.Ack, err error) {
						if acked.Add(1); err != nil || int(ack.Position) != i+1 {
							t.Errorf("message %s to %s got position %d, %v", id, m.Key, ack.Position, err)
						}
					}
					for err := c.Go(ctx, m, done); err != nil; err = c.Go(ctx, m, done) {
						if err != client.ErrBacklog {
							t.Fatal(err)
						}
						time.Sleep(10 * time.Millisecond)
					}
				}
			}
			if err := c.Flush(ctx); err != nil {
				t.Fatal(err)
			}
			if n := acked.Load(); n != actors*each {
				t.Errorf("Flush returned after %d answers of %d", n, actors*each)
			}

			for a := range actors {
				var got []string
				for turn, err := range c.History(ctx, "shipment", "box-"+strconv.Itoa(a), 1) {
					if err != nil {
						t.Fatal(err)
					}
					got = append(got, turn.ID)
				}
				if !slices.Equal(got, ids) {
					t.Errorf("the turns of box-%d were %v", a, got)
				}
			}
		})
	}
}
