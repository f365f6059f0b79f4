package memcluster_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A shard's only replica has just moved, and its new node loses power. That node must not come back counting
// a voter which has been deleted, or the shard would never have a leader again.
//
// The slow disk only makes the moment easy to hit. On a fast one it lasts some tens of milliseconds.
func TestBugKillAfterMoveEndsShard(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		const shipments = 20
		c.Found(3, `"shards": 4`, `"replicas": 1`)
		first := c.Nodes[0]
		for i := range shipments {
			afterMovePay(t, c, first, i, "paid")
		}

		// A node is added, and is given a shard. The only fault is that it loses power as the move ends.
		newcomer := c.Add()
		newcomer.Tune = func(e *env.Env) { e.FS = afterMoveDisk{e.FS} }
		newcomer.Start()
		moved := func(r api.Route) bool { return slices.Equal(r.Replicas, []string{newcomer.Config.Name}) }
		var routes api.Routes
		for began := time.Now(); !slices.ContainsFunc(routes.Shards, moved); time.Sleep(2 * time.Millisecond) {
			_, body := first.Get("/v1/cluster/routes")
			if c.Must(json.Unmarshal([]byte(body), &routes)); time.Since(began) > time.Minute {
				t.Fatal("the story failed: no shard moved")
			}
		}
		newcomer.PowerOff()
		time.Sleep(10 * time.Second)
		newcomer.Tune = nil
		newcomer.Start()
		time.Sleep(5 * time.Minute)

		silent := func() (count int) {
			for i := range shipments {
				if _, ok := afterMovePaid(c, first, i); !ok {
					count++
				}
			}
			return count
		}
		before := silent()
		if before == 0 {
			return
		}
		var view api.Cluster
		_, body := first.Get("/v1/cluster")
		c.Must(json.Unmarshal([]byte(body), &view))
		plan, err := afterMoveRecover(c, newcomer)
		c.Must(err)
		time.Sleep(time.Minute)
		t.Errorf("five minutes after one node's reboot, with all nodes up, %d of %d shipments cannot be read; status counts %+v; recover lists %d shards, and after it %d cannot be read",
			before, shipments, view.Shards, len(plan.Shards), silent())
	})
}

// afterMoveDisk takes 150 ms for an fsync of the log.
type afterMoveDisk struct{ vfs.FS }

type afterMoveFile struct{ vfs.File }

func (d afterMoveDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return afterMoveFile{f}, nil
}

func (f afterMoveFile) SyncData() error {
	time.Sleep(150 * time.Millisecond)
	return f.File.SyncData()
}

// afterMoveRecover asks for a plan, and confirms it unless there is nothing to recover.
func afterMoveRecover(c *memcluster.Cluster, n *memcluster.Node) (plan api.Recovery, err error) {
	status, body := afterMoveAsk(c, n, "POST", "/v1/cluster/recover", "", "{}")
	if status == http.StatusOK && json.Unmarshal(body, &plan) == nil && plan.Confirm != "" {
		status, body = afterMoveAsk(c, n, "POST", "/v1/cluster/recover", "", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm))
	}
	if status != http.StatusOK {
		return plan, fmt.Errorf("%s", body)
	}
	return plan, nil
}

// afterMovePay pays one cent, and insists on an acknowledgement.
func afterMovePay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := afterMoveAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// afterMovePaid reads how many cents have been paid. A refusal gives !ok.
func afterMovePaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := afterMoveAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// afterMoveAsk makes one request of a node. It gives status 0 if there is no answer.
func afterMoveAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
	request, _ := http.NewRequest(method, n.URL+path, strings.NewReader(body))
	if strings.HasPrefix(path, "/v1/actors/") {
		request.Header.Set(api.HeaderTimeout, "1000")
	}
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, answer
}

// This is the split drills' limit, where nothing is overloaded: the cut may move a shard, the heal may
// give it a host, and then its preferred one. Three of seven nodes are cut off, so some shards are stranded.
func TestBugSplitChangesHostFourTimes(t *testing.T) {
	for phase := range 8 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(7, `"shards": 32`)
				tokens := func() (all []ident.Token) {
					for i := range 100 {
						ack, err := c.Client.Send(t.Context(), client.Message{Type: "shipment", Key: fmt.Sprint(i), Name: "payment", Body: []byte(`{"cents": 1}`)})
						c.Must(err)
						all = append(all, ident.Token(ack.Token))
					}
					return all
				}
				var ips []string
				for _, n := range c.Nodes {
					ips = append(ips, n.IP)
				}
				time.Sleep(10*time.Second + time.Duration(phase)*70*time.Millisecond)
				before := tokens()
				c.Net.Cut(ips[:4], ips[4:])
				time.Sleep(20 * time.Second)
				c.Net.Heal()
				time.Sleep(30 * time.Second)
				var most ident.Token
				for i, after := range tokens() {
					most = max(most, after-before[i])
				}
				if most == 0 {
					t.Error("the split moved no shard")
				} else if most > 3 {
					t.Errorf("a shard changed its host %d times, and 3 are enough", most)
				}
			})
		})
	}
}

// With three zones (or three machines), a replica's successor lies in the same one.
// If that zone fails at any moment of the move, the shard must go on.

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
