package chains_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/chains"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A frozen node loses its shards, and passes on what it holds long after that has been sent again.
func TestDefaultOrderHoldsThroughFailoversAndLateCopies(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{chains.Tallies}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3)
				c.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond, Jitter: 20 * time.Millisecond})
				config := client.Config{Dial: c.Net.Host("10.0.1.2").Dial, Rand: env.Seeded(seed, 1)}
				for _, n := range c.Nodes {
					config.URLs = append(config.URLs, n.URL)
				}
				ctx, stop := context.WithCancel(t.Context())
				verdict := make(chan error)
				go func() { verdict <- chains.Exercise(ctx, config, env.Seeded(seed, 2)) }()
				for _, n := range c.Nodes {
					time.Sleep(5 * time.Second)
					c.Net.Freeze(n.IP)
					time.Sleep(8 * time.Second)
					c.Net.Thaw(n.IP)
					time.Sleep(5 * time.Second)
					n.Kill()
					time.Sleep(3 * time.Second)
					n.Start()
				}
				stop()
				c.Must(<-verdict)
			})
		})
	}
}
