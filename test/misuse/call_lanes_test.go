package misuse_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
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

type payer struct{ Paid int }

const instantBank actor.Service[string, string] = "bank"

// pay makes so many calls, whose sequels take that long.
type pay struct {
	Calls int
	Takes time.Duration
}

func (m pay) Apply(t *actor.Turn[payer]) error {
	for range m.Calls {
		actor.Call(t, instantBank, string(t.Key()), paid{m.Takes})
	}
	return nil
}

type paid struct{ Takes time.Duration }

func (m paid) Resume(t *actor.Turn[payer], _ string, _ error) error {
	time.Sleep(m.Takes)
	t.State.Paid++
	return nil
}

// An attempt at a call must not keep its place in the service's Concurrency until its result has been
// through its actor's mailbox. One slow actor with many calls would hold all of a node's places,
// while the service is idle, and no other actor's call would leave that node for minutes.
func TestBugSlowActorHoldsCallSlots(t *testing.T) {
	types := []actor.Definition{actor.Define("payer", actor.On[pay]("pay"), actor.OnAnswer[paid]("paid"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		var called atomic.Bool // for the bystander
		services, err := actor.Services(instantBank.Provide(func(_ context.Context, _, who string) (string, error) {
			called.CompareAndSwap(false, who == "bystander")
			time.Sleep(time.Millisecond)
			return "done", nil
		}, actor.Limits{}))
		c.Must(err)
		for range 3 {
			c.Add().Config.Services = services
		}
		c.Found(3, `"shards": 1`)

		c.Must(client.Send(t.Context(), c.Client, "slow", "slow", pay{Calls: 2000, Takes: 200 * time.Millisecond}))
		time.Sleep(5 * time.Second)
		c.Must(client.Send(t.Context(), c.Client, "one", "bystander", pay{Calls: 1}))
		saved := time.Now()
		for !called.Load() && time.Since(saved) < 10*time.Minute {
			time.Sleep(100 * time.Millisecond)
		}
		if waited := time.Since(saved); waited > 15*time.Second {
			t.Errorf("beside one slow actor, another's call to a service that answers in 1 ms left %v after its turn was saved", waited)
		}
	})
}

const bulkyBank actor.Service[int, string] = "bulky"

type fetch struct{ Calls int }

func (m fetch) Apply(t *actor.Turn[payer]) error {
	for i := range m.Calls {
		actor.Call(t, bulkyBank, i, paid{200 * time.Millisecond})
	}
	return nil
}

// More results are to be had than a mailbox takes. Each call gets its one sequel, and the service is not asked over and over.
func TestLargeResultsReachASlowActor(t *testing.T) {
	types := []actor.Definition{actor.Define("payer", actor.On[fetch]("fetch"), actor.OnAnswer[paid]("paid"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		const calls = 150
		var attempts atomic.Int64
		services, err := actor.Services(bulkyBank.Provide(func(context.Context, string, int) (string, error) {
			attempts.Add(1)
			return strings.Repeat("x", 200<<10), nil
		}, actor.Limits{Concurrency: 4}))
		c.Must(err)
		for range 3 {
			n := c.Add()
			n.Config.Services, n.Config.Memory = services, 256<<20
		}
		c.Found(3, `"shards": 1`)
		c.Must(client.Send(t.Context(), c.Client, "all", "slow", fetch{calls}))
		time.Sleep(2 * time.Minute)
		var read struct{ State payer }
		if getJSON(t, c, "/v1/actors/payer/slow", &read); read.State.Paid != calls || attempts.Load() > 2*calls {
			t.Errorf("%d calls have had %d sequels, after %d attempts", calls, read.State.Paid, attempts.Load())
		}
	})
}
