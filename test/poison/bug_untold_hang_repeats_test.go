//go:build openbugs

package poison_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Two hosts of five are cut off before their calls overrun, and stay so while further messages come.
func TestBugUntoldHangRepeats(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("box", actor.On[fester]("fester"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Mortal = true
		c.Found(5, `"replicas": 5`, `"shards": 10`)
		time.Sleep(20 * time.Second) // for the hosts to be spread
		festerOn := func(n *memcluster.Node) {
			for key := range 1000 {
				var placement api.Placement
				_, body := n.Get(fmt.Sprint("/v1/actors/box/", key, "/placement"))
				if c.Must(json.Unmarshal([]byte(body), &placement)); placement.Host != n.Config.Name {
					continue
				}
				ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
				defer cancel()
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint(n.URL, "/v1/actors/box/", key, "/fester"), strings.NewReader(`{}`))
				request.Header.Set("Idempotency-Key", n.IP)
				if response, err := c.HTTP.Do(request); err == nil {
					response.Body.Close()
				}
				return
			}
		}
		var ips []string
		for _, n := range c.Nodes {
			ips = append(ips, n.IP)
		}
		festerOn(c.Nodes[0])
		festerOn(c.Nodes[1])
		c.Net.Cut(ips[:2], ips[2:])
		for _, n := range c.Nodes[2:] {
			time.Sleep(20 * time.Second) // long enough for the last call to overrun, and be told of
			festerOn(n)
		}
		if deaths := c.Supervise(2 * time.Minute); deaths > 3 {
			t.Errorf("one handler has killed %d nodes of five", deaths)
		}
	})
}
