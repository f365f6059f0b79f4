package memcluster_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A client's distance does not come on top of the 15 s. It sends through a fault, and
// none of its actors may go for longer without an answer, once they can work.
func TestDistantClientResumesInTime(t *testing.T) {
	for _, roundTrip := range []time.Duration{800 * time.Millisecond, 1100 * time.Millisecond} {
		for name, fault := range map[string]func(*memcluster.Cluster) (heal func()){
			"two paused": func(c *memcluster.Cluster) func() {
				c.Net.Freeze(c.Nodes[0].IP)
				c.Net.Freeze(c.Nodes[1].IP)
				return func() { c.Net.Thaw(c.Nodes[0].IP); c.Net.Thaw(c.Nodes[1].IP) }
			},
			"all cut off": func(c *memcluster.Cluster) func() {
				for i, n := range c.Nodes {
					c.Net.Cut([]string{n.IP}, []string{c.Nodes[(i+1)%3].IP})
				}
				return c.Net.Heal
			},
			"one paused for good": func(c *memcluster.Cluster) func() {
				c.Net.Freeze(c.Nodes[0].IP)
				return nil
			},
		} {
			t.Run(fmt.Sprint(name, " ", roundTrip), func(t *testing.T) { sendFromAfar(t, roundTrip, fault) })
		}
	}
}

func sendFromAfar(t *testing.T, roundTrip time.Duration, fault func(*memcluster.Cluster) (heal func())) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 6`)
		moveAway := func() {
			nodes, here, far := []string{c.Nodes[0].IP, c.Nodes[1].IP, c.Nodes[2].IP}, []string{"10.0.1.1"}, memnet.Conditions{Delay: roundTrip / 2}
			c.Net.Degrade(here, nodes, far)
			c.Net.Degrade(nodes, here, far)
		}
		moveAway()

		const actors = 200
		var mu sync.Mutex
		var able time.Time // since when the actors can work
		var answered [actors]time.Time
		var longest time.Duration
		sends := 0
		send := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				for range 10 {
					a, position, began := sends%actors, sends/actors+1, time.Now()
					sends++
					m := client.Message{Type: "shipment", Key: fmt.Sprint("box-", a), Name: "payment", ID: fmt.Sprint(position), Body: []byte(`{"cents":1}`)}
					c.Must(c.Client.Go(t.Context(), m, func(ack client.Ack, err error) {
						if err != nil || int(ack.Position) != position {
							t.Errorf("message %s to %s got position %d, %v", m.ID, m.Key, ack.Position, err)
						}
						mu.Lock()
						defer mu.Unlock()
						longest = max(longest, min(time.Since(began), time.Since(able), time.Since(answered[a])))
						answered[a] = time.Now()
					}))
				}
			}
		}
		send(8 * time.Second)
		if heal := fault(c); heal != nil {
			mu.Lock()
			able = time.Now().Add(20 * time.Second)
			mu.Unlock()
			send(20 * time.Second)
			heal()
			moveAway()
		}
		send(15 * time.Second)
		c.Must(c.Client.Flush(t.Context()))
		if t.Log("the longest wait was", longest); longest > 15*time.Second {
			t.Error("an actor did not resume within 15 s")
		}
		c.Net.Thaw(c.Nodes[0].IP)
	})
}
