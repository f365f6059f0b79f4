package poison_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Two hosts are cut off, or frozen, just before their calls overrun. Once they are back, they must still tell of them.
func TestBugCutLosesNewsOfAHang(t *testing.T) {
	for name, frozen := range map[string]bool{"cut": false, "frozen": true} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{actor.Define("box", actor.On[fester]("fester"))}, func(t *testing.T, c *memcluster.Cluster) {
				hangOutOfReach(t, c, frozen)
			})
		})
	}
}

func hangOutOfReach(t *testing.T, c *memcluster.Cluster, frozen bool) {
	c.Mortal = true
	c.Found(5, `"replicas": 5`, `"shards": 10`)
	time.Sleep(20 * time.Second) // for the hosts to be spread
	send := func(to *memcluster.Node, key int, wait time.Duration) {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint(to.URL, "/v1/actors/box/", key, "/fester"), strings.NewReader(`{}`))
		request.Header.Set("Idempotency-Key", "1")
		if response, err := c.HTTP.Do(request); err == nil {
			response.Body.Close()
		}
	}
	var doomed, others []string
	for key := 100; len(doomed) < 2; key++ {
		var placement api.Placement
		_, body := c.Nodes[0].Get(fmt.Sprint("/v1/actors/box/", key, "/placement"))
		c.Must(json.Unmarshal([]byte(body), &placement))
		for _, n := range c.Nodes {
			if n.Config.Name == placement.Host && !slices.Contains(doomed, n.IP) {
				send(n, key, 500*time.Millisecond)
				doomed = append(doomed, n.IP)
			}
		}
	}
	for _, n := range c.Nodes {
		if !slices.Contains(doomed, n.IP) {
			others = append(others, n.IP)
		}
	}
	if frozen {
		c.Net.Freeze(doomed[0])
		c.Net.Freeze(doomed[1])
	} else {
		c.Net.Cut(doomed, others)
	}
	time.Sleep(20 * time.Second)
	c.Net.Heal()
	c.Net.Thaw(doomed[0])
	c.Net.Thaw(doomed[1])
	time.Sleep(25 * time.Second)

	for key := range 10 {
		send(c.Nodes[0], key, 5*time.Second)
	}
	if deaths := c.Supervise(2 * time.Minute); deaths != 2 {
		t.Errorf("%d deaths", deaths)
	}
}
