package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Messages for stuck actors keep coming, so the newest that is untried is seldom a sound actor's.
func TestBugStuckActorsDelayAGoClientsOthers(t *testing.T) {
	const stuck = 1000
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[scanV1]("scan"))}, func(t *testing.T, c *memcluster.Cluster) {
		scan := func(key, id string) client.Message {
			return client.Message{Type: "crate", Key: key, Name: "scan", ID: id, Body: []byte(`{}`)}
		}
		deploy := func(types ...actor.Definition) {
			registry, err := actor.Registry(types...)
			c.Must(err)
			for _, n := range c.Nodes {
				c.Must(n.Stop())
				n.Config.Types = registry
				n.Start()
				time.Sleep(5 * time.Second)
			}
		}
		c.Found(3, `"shards": 1`)
		deploy(actor.Define("crate", actor.On[scanV2]("scan")))
		for i := range stuck {
			c.Must(c.Client.Go(t.Context(), scan(fmt.Sprint("new-", i), "1"), nil))
		}
		c.Must(c.Client.Flush(t.Context()))
		deploy(actor.Define("crate", actor.On[scanV1]("scan")))

		waits := make(chan time.Duration, stuck)
		for i := range stuck {
			time.Sleep(time.Millisecond)
			c.Must(c.Client.Go(t.Context(), scan(fmt.Sprint("new-", i), "2"), nil))
			if began := time.Now(); i%100 == 0 {
				c.Must(c.Client.Go(t.Context(), scan(fmt.Sprint("sound-", i), "1"), func(client.Ack, error) { waits <- time.Since(began) }))
			}
		}
		time.Sleep(2 * time.Second)
		if len(waits) < stuck/100 {
			t.Fatalf("only %d of %d sound actors have answered", len(waits), stuck/100)
		}
		for range stuck / 100 {
			if wait := <-waits; wait > time.Second {
				t.Fatalf("a sound actor's message took %v", wait)
			}
		}

		deploy(actor.Define("crate", actor.On[scanV2]("scan")))
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		c.Must(c.Client.Flush(ctx))
	})
}
