//go:build openbugs

// One node's replication port is blocked, and its gossip is not, as by a firewall that opens only the
// --listen port. Its replicas get nothing more, so every new turn is on two disks. Yet it is never called
// behind, no shard counts as under-replicated, and `status --check` passes (only `doctor` warns). That is the documented sign
// that another node may be stopped, and doing so stops every shard.
package memcluster_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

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
