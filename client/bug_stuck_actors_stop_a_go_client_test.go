package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// stuckCrates is a cluster that has been rolled back past what its crates have stored, and a client with little room.
type stuckCrates struct {
	*memcluster.Cluster
	small *client.Client
}

const stuckCount = 100

func crateScan(key, id string) client.Message {
	return client.Message{Type: "crate", Key: key, Name: "scan", ID: id, Body: []byte(`{}`)}
}

func (c stuckCrates) deploy(types ...actor.Definition) {
	registry, err := actor.Registry(types...)
	c.Must(err)
	for _, n := range c.Nodes {
		c.Must(n.Stop())
		n.Config.Types = registry
		n.Start()
		time.Sleep(5 * time.Second)
	}
}

func withStuckCrates(t *testing.T, test func(*testing.T, stuckCrates)) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[scanV1]("scan"))}, func(t *testing.T, cluster *memcluster.Cluster) {
		c := stuckCrates{Cluster: cluster}
		c.Found(3, `"shards": 1`)
		c.deploy(actor.Define("crate", actor.On[scanV2]("scan")))
		for i := range stuckCount {
			c.Must(c.Client.Go(t.Context(), crateScan(fmt.Sprint("new-", i), "1"), nil))
		}
		c.Must(c.Client.Flush(t.Context()))
		c.deploy(actor.Define("crate", actor.On[scanV1]("scan")))
		const room = 4 << 10 // three times that is some 30 messages
		var err error
		c.small, err = client.New(client.Config{URLs: []string{"http://10.0.0.1:80"}, Dial: c.Net.Host("10.0.1.2").Dial, MaxPendingBytes: room})
		c.Must(err)
		defer c.small.Close()
		test(t, c)
	})
}

func (c stuckCrates) sendToSound(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := c.small.Send(ctx, crateScan("sound", ""))
	return err
}

func TestBugStuckActorsStopAGoClient(t *testing.T) {
	withStuckCrates(t, func(t *testing.T, c stuckCrates) {
		for i := range stuckCount {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := c.small.Send(ctx, crateScan(fmt.Sprint("new-", i), "2"))
			if cancel(); !errors.Is(err, client.ErrUnknown) {
				t.Fatalf("message %d to a stuck actor: %v", i, err)
			} else if err := c.sendToSound(t.Context()); err != nil {
				t.Fatalf("after %d stuck actors, a sound one: %v", i+1, err)
			}
		}

		// Whether a message was dropped or kept, its id can be sent again, and it counts once.
		c.deploy(actor.Define("crate", actor.On[scanV2]("scan")))
		for i := range stuckCount {
			if ack, err := c.small.Send(t.Context(), crateScan(fmt.Sprint("new-", i), "2")); err != nil || ack.Position != 2 {
				t.Fatalf("message %d, sent again: position %d, %v", i, ack.Position, err)
			}
		}
	})
}
