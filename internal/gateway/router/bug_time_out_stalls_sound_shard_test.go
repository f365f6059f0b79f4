package router_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A gateway searches for a shard without a host, so that shard's replicas hold its probes. One of them hosts
// another shard, and answers one impatient caller late. Other callers must not then wait for the held probe.
func TestBugTimeOutStallsSoundShard(t *testing.T) {
	withParting(t, 32, func(t *testing.T, c *parting) {
		gateway := c.Nodes[0]
		node := func(name string) *memcluster.Node {
			return c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == name })]
		}
		find := func(fits func(host string, replicas []string) bool) (path, host string, replicas []string) {
			for i := range 1000 {
				var p struct {
					Host     string
					Replicas []string
				}
				path = fmt.Sprint("/v1/actors/account/k", i)
				_, body := gateway.Get(path + "/placement")
				if c.Must(json.Unmarshal([]byte(body), &p)); fits(p.Host, p.Replicas) {
					return path, p.Host, p.Replicas
				}
			}
			t.Fatal("no such shard")
			return
		}
		read := func(path, timeoutMs string) int {
			request, _ := http.NewRequest(http.MethodGet, gateway.URL+path, nil)
			request.Header.Set("Keelhaul-Timeout-Ms", timeoutMs)
			response, err := c.HTTP.Do(request)
			c.Must(err)
			response.Body.Close()
			return response.StatusCode
		}
		lost, _, apart := find(func(_ string, replicas []string) bool { return !slices.Contains(replicas, gateway.Config.Name) })
		sound, host, _ := find(func(host string, replicas []string) bool {
			return slices.Contains(apart, host) && slices.Contains(replicas, gateway.Config.Name)
		})
		c.part(c.Nodes[:1], []*memcluster.Node{node(apart[0]), node(apart[1]), node(apart[2])})
		time.Sleep(5 * time.Second)
		read(lost, "3000")
		if total(c.Nodes[:1], "keelhaul_router_searches") == 0 || read(sound, "5000") != http.StatusOK {
			t.Fatal("the rig is broken")
		}

		for i := range 5 {
			c.Net.Freeze(node(host).IP)
			late := read(sound, "100")
			time.Sleep(200 * time.Millisecond) // the router waits a little longer than its caller
			c.Net.Thaw(node(host).IP)
			began := time.Now()
			if status := read(sound, "5000"); late == http.StatusOK || status != http.StatusOK || time.Since(began) > 500*time.Millisecond {
				t.Errorf("round %d: after a read that got %d, the next got %d in %v", i+1, late, status, time.Since(began))
			}
			time.Sleep(2300 * time.Millisecond)
		}
	})
}
