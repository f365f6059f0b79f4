package chains_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

type worker struct{}

type chore struct {
	Takes time.Duration `json:"takes"`
}

func (m chore) Apply(*actor.Turn[worker]) error {
	time.Sleep(m.Takes)
	return nil
}

// A batch is answered when its slowest message is, and a slow actor's chain takes as long as all its turns.
func TestSlowActorsChainDoesNotHoldUpOthers(t *testing.T) {
	for _, takes := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond} {
		t.Run(takes.String(), func(t *testing.T) {
			types := []actor.Definition{actor.Define("worker", actor.On[chore]("chore"))}
			memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(1)
				c.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond})
				var mu sync.Mutex
				var waits []time.Duration
				send := func(key string, id int, takes time.Duration) {
					began := time.Now()
					m, err := client.Encode(c.Client, fmt.Sprint(id), actor.Key[worker](key), chore{takes})
					c.Must(err)
					c.Must(c.Client.Go(t.Context(), m, func(_ client.Ack, err error) {
						mu.Lock()
						defer mu.Unlock()
						if err != nil {
							t.Error(err)
						} else if takes == 0 {
							waits = append(waits, time.Since(began))
						}
					}))
				}
				began, chores := time.Now(), int(10*time.Second/takes)
				for i := range chores {
					send("slow", i, takes)
				}
				for i := range 20_000 {
					send(fmt.Sprint("quick", i), 0, 0)
					time.Sleep(500 * time.Microsecond)
				}
				c.Must(c.Client.Flush(t.Context()))
				if took := time.Since(began); took > 11*time.Second {
					t.Errorf("ten seconds of work took %v", took)
				}
				if longest := slices.Max(waits); longest > 200*time.Millisecond {
					t.Errorf("another actor's message waited for %v", longest)
				}
			})
		})
	}
}

// Its chain is long by then, and shares a batch with the others' messages.
func TestActorThatTurnsSlowDoesNotHoldUpOthers(t *testing.T) {
	types := []actor.Definition{actor.Define("worker", actor.On[chore]("chore"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1)
		c.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond})
		send := func(key string, id int, takes, limit time.Duration) {
			began := time.Now()
			m, err := client.Encode(c.Client, fmt.Sprint(id), actor.Key[worker](key), chore{takes})
			c.Must(err)
			c.Must(c.Client.Go(t.Context(), m, func(_ client.Ack, err error) {
				if took := time.Since(began); err != nil || took > limit {
					t.Errorf("%s: after %v the error was %v", key, took, err)
				}
			}))
		}
		send("first", 0, 0, time.Minute)
		time.Sleep(time.Second)
		for i := range 300 { // its first two hundred are quick
			for j := range 10 {
				send("slow", 10*i+j, time.Duration(min(i/20, 1))*5*time.Millisecond, time.Minute)
				send(fmt.Sprint("quick", i, j), 0, 0, 200*time.Millisecond)
			}
			time.Sleep(time.Millisecond)
		}
		for i := range 4000 {
			send(fmt.Sprint("later", i), 0, 0, 200*time.Millisecond)
			time.Sleep(time.Millisecond)
		}
		c.Must(c.Client.Flush(t.Context()))
	})
}
