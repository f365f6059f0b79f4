package router_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// order is a small turn whose mail makes a large one.
type order struct {
	To    actor.Key[crate]
	Bytes int
}

func (o order) Apply(t *actor.Turn[crate]) error {
	actor.Send(t, o.To, fill{o.Bytes, t.Now()})
	return nil
}

type fill struct {
	Bytes int
	Sent  time.Time
}

func (f fill) Apply(t *actor.Turn[crate]) error {
	t.State.Load = t.Now().Sub(f.Sent).String() + " " + strings.Repeat("x", f.Bytes)
	return nil
}

// The caller has next to nothing unsaved itself. Unless it is held back, its mail comes ever later.
func TestCallerWhoseMailOverloadsTheDisksIsHeldBack(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[order]("order"), actor.On[fill]("fill"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		var ips []string
		for _, n := range c.Nodes {
			ips = append(ips, n.IP)
		}
		c.Net.Degrade(ips, ips, memnet.Conditions{Delay: 100 * time.Millisecond})
		var all sync.WaitGroup
		statuses := make([]int, 100)
		for i := range statuses {
			all.Go(func() {
				body := fmt.Sprintf(`{"To": "large%d", "Bytes": %d}`, i, 600<<10)
				request, _ := http.NewRequest(http.MethodPost, fmt.Sprintf("%s/v1/actors/crate/small%d/order", c.Nodes[i%3].URL, i), strings.NewReader(body))
				request.Header.Set("Idempotency-Key", "1")
				if response, err := c.HTTP.Do(request); err == nil {
					statuses[i] = response.StatusCode
					response.Body.Close()
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		all.Wait()
		time.Sleep(20 * time.Second)
		c.Net.Heal()
		time.Sleep(5 * time.Second)
		var latest time.Duration
		for i, status := range statuses {
			if status == http.StatusOK {
				_, state := c.Nodes[0].Get(fmt.Sprint("/v1/actors/crate/large", i))
				_, load, _ := strings.Cut(state, `"Load":"`)
				text, _, _ := strings.Cut(load, " ")
				late, err := time.ParseDuration(text)
				c.Must(err)
				latest = max(latest, late)
			}
		}
		if t.Log("the latest mail took", latest); latest == 0 || latest > 15*time.Second {
			t.Error("no order was taken, or that is over 15 s")
		}
	})
}
