package router_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// If each waited out its time, these would hold more connections and memory than the gateway has.
func TestRequestsForStrandedShardsCrowdOutNoOthers(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 16`)
		c.Net.Cut([]string{c.Nodes[0].IP, c.Nodes[1].IP, c.Nodes[2].IP}, []string{c.Nodes[3].IP, c.Nodes[4].IP})
		time.Sleep(10 * time.Second)
		served := func(key int) bool {
			response, err := c.HTTP.Get(fmt.Sprint(c.Nodes[0].URL, "/v1/actors/account/k", key))
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}
		var stranded, working int
		for ; served(stranded); stranded++ {
		}
		for ; !served(working); working++ {
		}
		time.Sleep(time.Second)

		var requests sync.WaitGroup
		defer requests.Wait()
		requests.Go(func() {
			for range 4000 {
				requests.Go(func() { served(stranded) })
				time.Sleep(2 * time.Millisecond)
			}
		})
		for range 80 {
			time.Sleep(100 * time.Millisecond)
			requests.Go(func() {
				began := time.Now()
				if ok := served(working); !ok || time.Since(began) > 50*time.Millisecond {
					t.Errorf("a read of a working shard took %v; served: %v", time.Since(began), ok)
				}
			})
		}
	})
}

// A gateway searches for a shard without a host, so that shard's replicas hold its probes. One of them hosts
// another shard, and answers one impatient caller late. Other callers must not then wait for the held probe.
func TestBugTimeOutStallsSoundShard(t *testing.T) {
	withParting(t, 32, func(t *testing.T, c *parting) {
		gateway := c.Nodes[0]
		node := func(name string) *memcluster.Node {
			return c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == name })]
		}
		type placed struct {
			path, Host string
			Replicas   []string
		}
		actors := make([]placed, 1000)
		for i := range actors {
			actors[i].path = fmt.Sprint("/v1/actors/account/k", i)
			_, body := gateway.Get(actors[i].path + "/placement")
			c.Must(json.Unmarshal([]byte(body), &actors[i]))
		}
		// Only the host is a replica of both shards. A follower that was cut off from it would be
		// ready to vote, and would replace it as soon as the gateway found it silent.
		find := func() (lost, sound, host string, apart []string) {
			for _, l := range actors {
				for _, s := range actors {
					shared := slices.DeleteFunc(slices.Clone(s.Replicas), func(n string) bool { return !slices.Contains(l.Replicas, n) })
					if slices.Equal(shared, []string{s.Host}) && s.Host != gateway.Config.Name && slices.Contains(s.Replicas, gateway.Config.Name) {
						return l.path, s.path, s.Host, l.Replicas
					}
				}
			}
			t.Fatal("no such shards")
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
		lost, sound, host, apart := find()
		c.part(c.Nodes[:1], []*memcluster.Node{node(apart[0]), node(apart[1]), node(apart[2])})
		time.Sleep(5 * time.Second)
		read(lost, "3000")
		if total(c.Nodes[:1], "keelhaul_router_searches") == 0 || read(sound, "5000") != http.StatusOK {
			t.Fatal("the rig is broken")
		}

		// A freeze may cost the host other shards. That is news, which ends the held probe, so five rounds must go without.
		hosting := func() int { return total([]*memcluster.Node{node(host)}, "keelhaul_host_shards") }
		for i, quiet := 0, 0; quiet < 5; i++ {
			before := hosting()
			if before == 0 || i == 10 {
				t.Fatalf("the rig is broken: %s hosts %d shards, and had no news in %d of %d rounds", host, before, quiet, i)
			}
			c.Net.Freeze(node(host).IP)
			late := read(sound, "100")
			time.Sleep(200 * time.Millisecond) // the router waits a little longer than its caller
			c.Net.Thaw(node(host).IP)
			began := time.Now()
			if status := read(sound, "5000"); late == http.StatusOK || status != http.StatusOK || time.Since(began) > 500*time.Millisecond {
				t.Errorf("round %d: after a read that got %d, the next got %d in %v", i+1, late, status, time.Since(began))
			}
			time.Sleep(2300 * time.Millisecond)
			if hosting() == before {
				quiet++
			}
		}
	})
}
