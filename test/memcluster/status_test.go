package memcluster_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
)

// While one of three zones is away, repair puts two replicas of every shard in another.
// Once it is back, no shard may count as whole until it could do without any one zone again.
func TestBugHealthyWithMajorityInOneZone(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		zoneOf := map[string]string{}
		for i := range 6 { // three zones, of two nodes each
			n := c.Add()
			n.Config.Zone = fmt.Sprint("z", i%3)
			n.Config.RepairAfter = 6 * time.Second // a minute, for a whole zone
			zoneOf[n.Config.Name] = n.Config.Zone
		}
		c.Found(6, `"shards": 128`)
		time.Sleep(10 * time.Second)
		get := func(path string, answer any) {
			status, body := c.Nodes[0].Get(path)
			if status != http.StatusOK {
				t.Fatal(status, body)
			}
			c.Must(json.Unmarshal([]byte(body), answer))
		}

		// Zone z2 is away for a minute and a half.
		z2 := []*memcluster.Node{c.Nodes[2], c.Nodes[5]}
		for _, n := range z2 {
			c.Must(n.Stop())
		}
		time.Sleep(90 * time.Second)
		for _, n := range z2 {
			n.Start()
		}

		// The operator waits for what the documents say.
		for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
			var cluster api.Cluster
			get("/v1/cluster", &cluster)
			unwell := slices.ContainsFunc(cluster.Nodes, func(n api.Node) bool { return n.State != api.NodeAlive || n.Behind })
			if !unwell && cluster.Shards.UnderReplicated == 0 && cluster.Shards.Unavailable == 0 {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("the cluster is not whole again: %+v", cluster.Shards)
			}
		}

		var routes api.Routes
		get("/v1/cluster/routes", &routes)
		exposed := 0
		for _, shard := range routes.Shards {
			on := map[string]int{}
			for _, name := range shard.Replicas {
				on[zoneOf[name]]++
			}
			if 2*max(on["z0"], on["z1"]) > len(shard.Replicas) {
				exposed++
			}
		}
		if exposed > 0 {
			t.Errorf("all nodes are alive and no shard is under-replicated, yet %d of %d shards have most of their replicas in one zone", exposed, len(routes.Shards))
		}
	})
}

// While one of three machines is away for longer than --repair-after, repair puts two replicas of
// every shard on one of the other two. When the machine is back, the cluster at once counts no
// shard as under-replicated, and `status --check` passes, although the copying back has only begun.
// docs/operating.md and the runbook make that the sign that the next one may be taken away. Doing
// so takes two replicas of three: the shards stop, and are lost if those disks are.

func TestBugHealthyWithMajorityOnOneMachine(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		machineOf := map[string]string{}
		for i := range 6 { // three machines, of two nodes each
			n := c.Add()
			n.Config.Machine = fmt.Sprint("m", i%3)
			machineOf[n.Config.Name] = n.Config.Machine
		}
		c.Found(6, `"shards": 128`)
		time.Sleep(10 * time.Second)
		get := func(path string, answer any) {
			status, body := c.Nodes[0].Get(path)
			if status != http.StatusOK {
				t.Fatal(status, body)
			}
			c.Must(json.Unmarshal([]byte(body), answer))
		}

		// Machine m2 is rebooted, which takes a minute and a half.
		m2 := []*memcluster.Node{c.Nodes[2], c.Nodes[5]}
		for _, n := range m2 {
			c.Must(n.Stop())
		}
		time.Sleep(90 * time.Second)
		for _, n := range m2 {
			n.Start()
		}

		// The operator waits for what the documents say.
		for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
			var cluster api.Cluster
			get("/v1/cluster", &cluster)
			unwell := slices.ContainsFunc(cluster.Nodes, func(n api.Node) bool { return n.State != api.NodeAlive || n.Behind })
			if !unwell && cluster.Shards.UnderReplicated == 0 && cluster.Shards.Unavailable == 0 {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("the cluster is not whole again: %+v", cluster.Shards)
			}
		}

		var routes api.Routes
		get("/v1/cluster/routes", &routes)
		exposed := 0
		for _, shard := range routes.Shards {
			on := map[string]int{}
			for _, name := range shard.Replicas {
				on[machineOf[name]]++
			}
			if 2*max(on["m0"], on["m1"]) > len(shard.Replicas) {
				exposed++
			}
		}
		if exposed > 0 {
			t.Errorf("all nodes are alive and no shard is under-replicated, yet %d of %d shards have most of their replicas on one machine", exposed, len(routes.Shards))
		}
	})
}

func TestBugOneReplicaAlertsForEver(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"replicas": 1`)
		time.Sleep(15 * time.Second)
		if _, metrics := c.Nodes[0].Get("/metrics"); !strings.Contains(metrics, `{condition="under_replicated"} 0`) {
			t.Error("the gauge says that a replica is missing")
		}
	})
}

func TestBugOneReplicaCountsNoShardShort(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"replicas": 1`)
		if time.Sleep(15 * time.Second); clusterAsSeenBy(c, c.Nodes[0]).Shards.UnderReplicated == 0 {
			t.Error("no node can be spared, and no shard counts as short")
		}
	})
}

// After a reboot b waits for a in the shards that they share. Its other replicas vote, and some are needed once a third node dies.
func TestUnavailableShardsAreCountedExactlyAmongMany(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments}, func(t *testing.T, c *memcluster.Cluster) {
		for range 5 {
			c.Add().Config.RepairAfter = time.Hour
		}
		other, a, b, third := c.Nodes[0], c.Nodes[1], c.Nodes[2], c.Nodes[3]
		c.Found(5, `"shards": 100`)
		a.PowerOff()
		b.PowerOff()
		time.Sleep(10 * time.Second)
		b.Start()
		time.Sleep(15 * time.Second)
		third.Kill()
		time.Sleep(15 * time.Second)

		var routes api.Routes
		_, body := other.Get("/v1/cluster/routes")
		c.Must(json.Unmarshal([]byte(body), &routes))
		want := 0
		for _, s := range routes.Shards {
			on := func(n *memcluster.Node) bool { return slices.Contains(s.Replicas, n.Config.Name) }
			if on(a) && (on(b) || on(third)) {
				want++
			}
		}
		w := &trueDisks{Cluster: c, t: t}
		for _, n := range []*memcluster.Node{other, b, c.Nodes[4]} {
			got := w.status(n).Shards.Unavailable
			if t.Logf("%s counts %d of %d", n.Config.Name, got, want); got != want {
				t.Errorf("%s counts %d shards as unavailable, want %d", n.Config.Name, got, want)
			}
		}
	})
}

// A count of zero says that the next node may be stopped. Of the two that are left, neither may.
func TestBugTwoNodesCountNoShardShort(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		foundWithOneDead(c, 3)
		orderNode(c, c.Nodes[0], api.Remove, "n3")
		time.Sleep(time.Minute)
		if view := clusterAsSeenBy(c, c.Nodes[0]); view.Shards.UnderReplicated == 0 {
			t.Errorf("with %d nodes left, no shard counts as under-replicated", len(view.Nodes))
		}
	})
}

// One node's replication port is blocked, and its gossip is not, as by a firewall that opens only the
// --listen port. Its replicas get nothing more, so every new turn is on two disks. Yet it is never called
// behind, no shard counts as under-replicated, and `status --check` passes (only `doctor` warns). That is the documented sign
// that another node may be stopped, and doing so stops every shard.

type firewalled struct {
	env.Network
	blocks func(addr string) bool
}

func (f firewalled) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if f.blocks(addr) {
		<-ctx.Done()
		return nil, errors.Join(errors.New("dropped"), ctx.Err())
	}
	return f.Network.Dial(ctx, addr)
}

func TestBugUnreachableReplicaCountsAsWhole(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		var blocked atomic.Bool
		for i := range 3 {
			c.Add().Tune = func(e *env.Env) {
				e.Net = firewalled{e.Net, func(addr string) bool {
					return blocked.Load() && strings.HasSuffix(addr, ":7001") && (i == 2 || addr == "10.0.0.3:7001")
				}}
			}
		}
		c.Found(3)
		time.Sleep(10 * time.Second)
		blocked.Store(true)
		c.Net.Reset(c.Nodes[2].IP)

		for k := range 300 {
			_, err := c.Client.Send(t.Context(), client.Message{Type: "shipment", Key: fmt.Sprint(k), Name: "payment", Body: []byte(`{"cents": 1}`)})
			c.Must(err)
			time.Sleep(time.Second)
		}

		var cluster api.Cluster
		_, body := c.Nodes[0].Get("/v1/cluster")
		c.Must(json.Unmarshal([]byte(body), &cluster))
		if cluster.Shards.UnderReplicated > 0 {
			return
		}
		c.Must(c.Nodes[1].Stop())
		time.Sleep(time.Minute)
		_, answer := c.Nodes[0].Get("/v1/actors/shipment/1")
		t.Errorf("n3 has had no entry for five minutes, yet no shard is under-replicated; a minute after n2 is stopped on that word, a read gets %s", answer)
	})
}
