package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memnet"
)

func TestDisksLoseTheirLastWrites(t *testing.T) {
	for i, plot := range rollbacks {
		t.Run(plot.name, func(t *testing.T) {
			nodes := 3 + 2*i
			s := Scenario{Seed: 1, Nodes: nodes, Founders: nodes, Replicas: nodes, Shards: 6, Rate: 40, Network: memnet.LAN, SyncTime: time.Millisecond}
			r := env.Seeded(s.Seed, rollbackStream)
			s.Rounds = []Round{plot.draw(&s, r, r.Perm(nodes))}
			play(t, s)
		})
	}
}
