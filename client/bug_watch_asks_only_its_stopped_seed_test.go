package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The client has the routes, but has never needed any node but its seed.
func TestBugWatchAsksOnlyItsStoppedSeed(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		watcher, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Transport: c.HTTP.Transport})
		c.Must(err)
		defer watcher.Close()
		_, err = watcher.Send(ctx, payment("box", "1", client.InOrder))
		c.Must(err)
		time.Sleep(time.Second)
		c.Must(c.Nodes[0].Stop())
		time.Sleep(8 * time.Second)

		other, err := client.New(client.Config{URLs: []string{c.Nodes[1].URL}, Transport: c.HTTP.Transport})
		c.Must(err)
		defer other.Close()
		time.AfterFunc(2*time.Second, func() { other.Send(ctx, payment("box", "2", client.InOrder)) })
		for turn, err := range watcher.Watch(ctx, "shipment", "box", 0) {
			if err != nil || turn.Position != 2 {
				t.Errorf("got turn %d and %v", turn.Position, err)
			}
			break
		}
	})
}
