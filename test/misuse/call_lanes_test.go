package misuse_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Slow actors have more calls than their lanes take, each call fails once, and the hosts die. None may be passed over for good.
func TestCallsBeyondTheirLanesSurviveFailures(t *testing.T) {
	types := []actor.Definition{actor.Define("payer", actor.On[fetch]("fetch"), actor.OnAnswer[paid]("paid"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		const actors, calls = 3, 400
		var keys sync.Map
		services, err := actor.Services(bulkyBank.Provide(func(_ context.Context, key string, _ int) (string, error) {
			time.Sleep(10 * time.Millisecond)
			if _, again := keys.LoadOrStore(key, nil); !again {
				return "", errors.New("busy")
			}
			return "", nil
		}, actor.Limits{Concurrency: 2}))
		c.Must(err)
		for range 3 {
			c.Add().Config.Services = services
		}
		c.Found(3, `"shards": 1`)
		for i := range actors {
			c.Must(client.Send(t.Context(), c.Client, "all", actor.Key[payer](fmt.Sprint(i)), fetch{calls}))
		}
		for _, n := range c.Nodes {
			time.Sleep(15 * time.Second)
			n.Kill()
			n.Start()
		}
		time.Sleep(200 * time.Second) // the failures hold the slots for about 70 s, and an actor's sequels take 80
		for i := range actors {
			var read struct{ State payer }
			if getJSON(t, c, fmt.Sprint("/v1/actors/payer/", i), &read); read.State.Paid != calls {
				t.Errorf("actor %d's %d calls have had %d sequels", i, calls, read.State.Paid)
			}
		}
		n := 0
		for range keys.Range {
			n++
		}
		if n != actors*calls {
			t.Errorf("%d calls had %d keys", actors*calls, n)
		}
	})
}
