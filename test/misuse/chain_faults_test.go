package misuse_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A batch has a chain with old ids and with ids that it holds twice, and its host dies before, while or after that is applied.
func TestBatchKeepsItsChainThroughAFailover(t *testing.T) {
	inChains(t, func(c chained) {
		for seed := range uint64(8) {
			r := rand.New(rand.NewPCG(seed, 1))
			c.key = fmt.Sprint(seed)
			want := []string{"old0", "old1", "old2"}
			for _, id := range want {
				c.send(200, id)
			}
			var chain []map[string]any
			want = append(want, "late")
			for last := "late"; len(chain) < 60; {
				id := fmt.Sprint(len(chain))
				if r.IntN(2) == 0 {
					if id = want[r.IntN(len(want))]; id == last || id == "late" {
						continue
					}
				} else {
					want = append(want, id)
				}
				chain, last = append(chain, c.entry(id, last)), id
			}

			var placement api.Placement
			getJSON(t, c.Cluster, "/v1/actors/chain/"+c.key+"/placement", &placement)
			at := slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == placement.Host })
			host, gateway := c.Nodes[at], c.Nodes[(at+1)%3]
			var all sync.WaitGroup
			all.Go(func() { c.insist(gateway, chain...) })
			all.Go(func() {
				time.Sleep(100 * time.Millisecond)
				c.insist(gateway, c.entry("late"))
			})
			time.Sleep(97*time.Millisecond + time.Duration(r.IntN(15_000))*time.Microsecond)
			host.Kill()
			all.Wait()
			host.Start()
			time.Sleep(15 * time.Second)
			c.want(want...)
		}
	})
}

// insist sends a whole batch until every send has 200.
func (c chained) insist(to *memcluster.Node, entries ...map[string]any) {
	body, _ := json.Marshal(map[string]any{"sends": entries})
	var answer struct{ Results []struct{ Status int } }
	for range 10 {
		answer.Results = nil
		if response, err := c.HTTP.Post(to.URL+"/v1/batch", "application/json", bytes.NewReader(body)); err == nil {
			_ = json.NewDecoder(response.Body).Decode(&answer)
			response.Body.Close()
		}
		if len(answer.Results) > 0 && !slices.ContainsFunc(answer.Results, func(r struct{ Status int }) bool { return r.Status != http.StatusOK }) {
			return
		}
		time.Sleep(time.Second)
	}
	c.t.Errorf("%s: a batch still gets %v", c.key, answer.Results)
}
