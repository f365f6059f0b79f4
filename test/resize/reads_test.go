package resize_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A shard of one replica has two voters for a moment as it moves, and then one again.
func TestShardsOfOneReplicaAnswerReadsAfterTheyMove(t *testing.T) {
	type blank struct{}
	memcluster.Run(t, []actor.Definition{actor.Define[blank]("blank")}, func(t *testing.T, c *memcluster.Cluster) {
		c.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond, Jitter: 200 * time.Microsecond})
		c.Found(3, `"replicas": 1`, `"shards": 24`)
		n1, n2 := c.Nodes[0], c.Nodes[1]
		hostOf := func(path string) (p api.Placement) {
			_, body := n1.Get(path + "/placement")
			c.Must(json.Unmarshal([]byte(body), &p))
			return p
		}
		moving := map[ident.Shard]string{} // an actor of each
		for i := range 200 {
			if path := fmt.Sprint("/v1/actors/blank/", i); hostOf(path).Host == "n3" {
				moving[hostOf(path).Shard] = path
			}
		}
		// Reads must reach a new host before it has dropped the old one's replica, which it
		// does on hearing from the directory. So that is far away.
		far := memnet.Conditions{Delay: 30 * time.Millisecond}
		c.Net.Degrade([]string{n1.IP}, []string{n2.IP}, far)
		c.Net.Degrade([]string{n2.IP}, []string{n1.IP}, far)

		drain, err := c.HTTP.Post(n1.URL+"/v1/cluster/nodes", "application/json", strings.NewReader(`{"name": "n3", "action": "drain"}`))
		c.Must(err)
		c.Must(drain.Body.Close())
		var readers sync.WaitGroup
		for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(2 * time.Millisecond) {
			for _, path := range moving {
				for _, n := range []*memcluster.Node{n1, n2} {
					readers.Go(func() {
						request, _ := http.NewRequest(http.MethodGet, n.URL+path, nil) // the URL is sound
						request.Header.Set(api.HeaderTimeout, "200")
						if response, err := c.HTTP.Do(request); err == nil {
							response.Body.Close()
						}
					})
				}
			}
		}
		readers.Wait()

		time.Sleep(time.Minute)
		for shard, path := range moving {
			if status, body := n1.Get(path); status != http.StatusOK || hostOf(path).Host == "n3" {
				t.Errorf("shard %d, on %s, answers %d %s", shard, hostOf(path).Host, status, body)
			}
		}
	})
}
