package router_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

type crate struct{ Load string }

type pack struct{ Bytes int }

func (p pack) Apply(t *actor.Turn[crate]) error {
	t.State.Load = strings.Repeat("x", p.Bytes)
	return nil
}

// One caller writes more than the replicas save, and is refused for that. Another, whose few
// small turns are no part of the delay, is not: neither by the host nor by a gateway's window.
// Without keys, batches count as one caller and single sends as another.
func TestBugLightCallerRefused(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[pack]("pack"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		var ips []string
		for _, n := range c.Nodes {
			ips = append(ips, n.IP)
		}
		c.Net.Degrade(ips, ips, memnet.Conditions{Delay: 100 * time.Millisecond})
		defer c.Net.Heal()
		post := func(url, id, body string) (status int, answer string) {
			request, _ := http.NewRequest(http.MethodPost, url, strings.NewReader(body))
			request.Header.Set("Idempotency-Key", id)
			response, err := c.HTTP.Do(request)
			if err != nil {
				return 0, err.Error()
			}
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			return response.StatusCode, string(text)
		}

		const lightSends = 120
		var all sync.WaitGroup
		var heavyRefused, lightRefused atomic.Int32
		for i := range lightSends {
			via := c.Nodes[i%3].URL
			if i%4 == 0 {
				all.Go(func() {
					send := fmt.Sprintf(`{"sends": [{"type": "crate", "key": "large%d", "message": "pack", "id": "1", "body": {"Bytes": %d}}]}`, i, 600<<10)
					if _, answer := post(via+"/v1/batch", "1", send); strings.Contains(answer, "faster than its replicas save") {
						heavyRefused.Add(1)
					}
				})
			}
			all.Go(func() {
				if status, answer := post(fmt.Sprintf("%s/v1/actors/crate/small%d/pack", via, i), "1", `{"Bytes": 1}`); status != http.StatusOK && lightRefused.Add(1) == 1 {
					t.Log(answer)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		all.Wait()
		if heavyRefused.Load() == 0 {
			t.Error("the heavy caller was never refused for the disks")
		}
		if n := lightRefused.Load(); n > 0 {
			t.Errorf("%d of the light caller's %d sends were not served", n, lightSends)
		}
	})
}
