package resize_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/must"
)

// A node falls silent just as the cluster's shards are told to split. Then the other two
// replicas of an upper half are lost, and the sleeper's disk alone has that half's payments.
func TestRecoverKeepsTheRowsOfASurvivorThatMissedSplits(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, loseAnUpperHalf)
}

// watch polls a node's document until it is as wanted.
func watch[D any](t *testing.T, n *memcluster.Node, path string, every time.Duration, wanted func(D) bool) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(every) {
		var document D
		_, body := n.Get(path)
		if must.Do(t, json.Unmarshal([]byte(body), &document)); wanted(document) {
			return
		} else if time.Since(began) > 2*time.Minute {
			t.Fatalf("%s stays %s", path, body)
		}
	}
}

func loseAnUpperHalf(t *testing.T, c *memcluster.Cluster) {
	const shards, shipments = 16, 300
	c.Found(4, fmt.Sprint(`"shards": `, shards))
	for i := range shipments {
		_, err := c.Client.Send(t.Context(), client.Message{Type: "shipment", Key: fmt.Sprint(i), Name: "payment", Body: []byte(`{"cents":75}`)})
		c.Must(err)
	}

	// With slow links between the nodes, the test sees the order to split before they do.
	first, sleeper, newcomer := c.Nodes[0], c.Nodes[2], c.Add()
	var ips []string
	for _, n := range c.Nodes {
		ips = append(ips, n.IP)
	}
	c.Net.Degrade(ips, ips, memnet.Conditions{Delay: 5 * time.Millisecond})
	newcomer.Start()
	watch(t, first, "/v1/cluster", time.Millisecond, func(view api.Cluster) bool { return view.Shards.Moving > 0 })
	c.Net.Freeze(sleeper.IP)
	time.Sleep(10 * time.Second)

	var doomed []string
	watch(t, newcomer, "/v1/cluster/routes", 20*time.Millisecond, func(routes api.Routes) bool {
		return slices.ContainsFunc(routes.Shards, func(r api.Route) bool {
			doomed = r.Replicas
			return r.Shard > shards && slices.Contains(doomed, sleeper.Config.Name) && !slices.Contains(doomed, newcomer.Config.Name)
		})
	})
	victims := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *memcluster.Node) bool { return !slices.Contains(doomed, n.Config.Name) })
	for _, n := range victims {
		c.Net.Crash(n.IP)
	}
	for _, n := range victims {
		_ = n.Stop() // it has no network left
	}
	time.Sleep(10 * time.Second)
	sleeper.Config.Join = []string{newcomer.Config.Listen}
	sleeper.Start()
	time.Sleep(20 * time.Second)

	post := func(path, body string) (answer []byte) {
		response, err := c.HTTP.Post(sleeper.URL+path, "application/json", strings.NewReader(body))
		c.Must(err)
		defer response.Body.Close()
		if answer, _ = io.ReadAll(response.Body); response.StatusCode >= http.StatusInternalServerError {
			t.Fatalf("%s: %s", path, answer)
		}
		return answer
	}
	post("/v1/cluster/vouch", "{}") // if nobody is left to speak for its disk
	time.Sleep(20 * time.Second)
	var plan api.Recovery
	c.Must(json.Unmarshal(post("/v1/cluster/recover", "{}"), &plan))
	if answer := post("/v1/cluster/recover", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm)); json.Unmarshal(answer, &plan) != nil || !plan.Done {
		t.Fatalf("recover: %s", answer)
	}
	if !slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.SplitFrom != 0 }) {
		t.Errorf("no shard restarts from the one that it was split from: %+v", plan)
	}
	time.Sleep(time.Minute)

	lost := 0
	for i := range shipments {
		if status, body := newcomer.Get(fmt.Sprint("/v1/actors/shipment/", i)); status != http.StatusOK {
			t.Fatalf("shipment %d: %s", i, body)
		} else if !strings.Contains(body, `"paid_cents":75`) {
			lost++
		}
	}
	if lost > 0 {
		t.Errorf("%d of %d payments are lost", lost, shipments)
	}
}

// A forced recovery restarts a shard on one survivor, and another keeps its replica of the old group until a snapshot
// has replaced it. If the nodes that were given up were only hung, they must not wake and elect that
// survivor: all that it acknowledged beside the recovered group would be thrown away.
func TestBugGivenUpNodesReviveTheOldGroup(t *testing.T) {
	t.Run("the keeper cannot send the copy", func(t *testing.T) { wakeGivenUpNodes(t, false, true) })
	// The keeper hands the shard to a node that can, which may be in time.
	t.Run("no other node can either", func(t *testing.T) { wakeGivenUpNodes(t, true, true) })
	// The copy gets round those walls by a tunnel, if one can be had.
	t.Run("the keeper cannot, with no tunnel", func(t *testing.T) { wakeGivenUpNodes(t, false, false) })
	t.Run("no other node can, with no tunnel", func(t *testing.T) { wakeGivenUpNodes(t, true, false) })
}

func wakeGivenUpNodes(t *testing.T, wallOthers, tunnels bool) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		walls := map[*memcluster.Node]*atomic.Value{}
		for range 7 {
			n, wall := c.Add(), new(atomic.Value)
			wall.Store("")
			blocks := func(addr string) bool { return strings.HasPrefix(addr, wall.Load().(string)+":") }
			walls[n], n.Tune = wall, func(e *env.Env) {
				if e.Net = (walled{e.Net, blocks}); !tunnels {
					e.Net = directOnly{e.Net}
				}
			}
		}
		c.Found(7, `"replicas": 5`, `"shards": 1`)
		const shipment = "/v1/actors/shipment/1"
		post := func(n *memcluster.Node, path, id, body string) (int, string) {
			request, err := http.NewRequest(http.MethodPost, n.URL+path, strings.NewReader(body))
			c.Must(err)
			request.Header.Set("Idempotency-Key", id)
			response, err := c.HTTP.Do(request)
			c.Must(err)
			defer response.Body.Close()
			answer, _ := io.ReadAll(response.Body)
			return response.StatusCode, strings.TrimSpace(string(answer))
		}
		var place api.Placement
		_, body := c.Nodes[0].Get(shipment + "/placement")
		c.Must(json.Unmarshal([]byte(body), &place))
		var replicas, others []*memcluster.Node
		for _, n := range c.Nodes {
			if slices.Contains(place.Replicas, n.Config.Name) {
				replicas = append(replicas, n)
			} else {
				others = append(others, n)
			}
		}
		hung, keeper, second := replicas[:3], replicas[3], replicas[4]

		for _, n := range hung {
			c.Net.Freeze(n.IP)
		}
		time.Sleep(time.Minute)
		var plan api.Recovery
		_, body = post(others[0], "/v1/cluster/recover", "plan", "{}")
		if c.Must(json.Unmarshal([]byte(body), &plan)); len(plan.Shards) != 1 || len(plan.Retire) != 3 {
			t.Fatalf("the plan is %s", body)
		}
		if plan.Shards[0].Keeper != keeper.Config.Name {
			keeper, second = second, keeper
		}
		// This stands in for a large shard, whose copy to the second survivor takes minutes.
		c.Net.Cut([]string{keeper.IP}, []string{second.IP})
		for _, n := range others {
			if wallOthers {
				walls[n].Store(second.IP)
			}
		}
		if status, body := post(others[0], "/v1/cluster/recover", "confirm", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm)); status != http.StatusOK {
			t.Fatalf("recover: %s", body)
		}
		time.Sleep(15 * time.Second)

		for _, n := range hung {
			c.Net.Thaw(n.IP)
		}
		time.Sleep(15 * time.Second) // by now all seven know of the recovery
		acknowledged := 0
		for i, n := range []*memcluster.Node{keeper, second, keeper, second, keeper, second} {
			status, body := post(n, shipment+"/payment", fmt.Sprint("payment-", i), `{"cents": 100}`)
			if t.Logf("through %s: %d %s", n.Config.Name, status, body); status == http.StatusOK {
				acknowledged += 100
			}
		}

		c.Net.Heal()
		for _, wall := range walls {
			wall.Store("")
		}
		time.Sleep(time.Minute)
		var read struct {
			State struct {
				Paid int `json:"paid_cents"`
			}
		}
		_, body = keeper.Get(shipment)
		if c.Must(json.Unmarshal([]byte(body), &read)); read.State.Paid < acknowledged {
			t.Errorf("payments of %d cents were acknowledged half a minute after the recovery, and the shipment has %d", acknowledged, read.State.Paid)
		}
	})
}

// directOnly fails each connection whose hello asks for a reversal or a tunnel.
type directOnly struct{ env.Network }

func (d directOnly) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := d.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return directConn{c}, nil
}

type directConn struct{ net.Conn }

func (c directConn) Write(b []byte) (int, error) {
	const purpose, reversal = 5, 5 // the offset in a hello, and the first such value
	if bytes.HasPrefix(b, []byte("KEEL")) && b[purpose] >= reversal {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}
