// With three zones (or three machines), a replica's successor lies in the same one.
// If that zone fails at any moment of the move, the shard must go on.
package memcluster_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestBugZoneLostDuringMove(t *testing.T) {
	const shards = 32
	post := func(c *memcluster.Cluster, path, body string) (int, string) {
		request, _ := http.NewRequest("POST", c.Nodes[0].URL+path, strings.NewReader(body))
		request.Header.Set("Idempotency-Key", "p")
		response, err := c.HTTP.Do(request)
		c.Must(err)
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(answer)
	}
	// The drain takes under two seconds. The zone fails at several moments of it.
	for after := 150 * time.Millisecond; after < 1600*time.Millisecond; after += 150 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				for i := range 6 { // three equal zones, and a machine for each node
					c.Add().Config.Zone = fmt.Sprint("z", i%3)
				}
				c.Found(6, fmt.Sprint(`"shards": `, shards))
				time.Sleep(10 * time.Second)
				keys := map[int]string{} // one in each shard
				for k := 0; len(keys) < shards; k++ {
					var placement struct{ Shard int }
					_, body := c.Nodes[0].Get(fmt.Sprint("/v1/actors/shipment/k", k, "/placement"))
					c.Must(json.Unmarshal([]byte(body), &placement))
					keys[placement.Shard] = fmt.Sprint("k", k)
				}

				if status, body := post(c, "/v1/cluster/nodes", `{"name": "n3", "action": "drain"}`); status != http.StatusOK {
					t.Fatal(status, body)
				}
				time.Sleep(after)
				c.Nodes[2].PowerOff() // zone z2
				c.Nodes[5].PowerOff()

				time.Sleep(time.Minute)
				for shard, key := range keys {
					if status, body := post(c, "/v1/actors/shipment/"+key+"/payment", `{"cents": 1}`); status != http.StatusOK {
						t.Errorf("a minute after one zone of three was lost, shard %d answers %s", shard, body)
					}
				}
			})
		})
	}
}
