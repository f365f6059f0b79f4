//go:build openbugs

package memcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// In the middle of a deploy, a balancer leads to a node of the earlier build, whose outline then judges the later one's replies.
func TestBugReplyChangesInADeployAtVersion12(t *testing.T) {
	booked := quays[int, omittedMode[bookedFirst]]()
	memcluster.Run(t, booked, func(t *testing.T, c *memcluster.Cluster) {
		foundAtVersion12(c)
		for _, n := range c.Nodes[1:] {
			restartWith(n, quays[int, omittedMode[draftFirst]]())
		}
		balancer := func(ctx context.Context, _ string) (net.Conn, error) {
			return c.Net.Host("10.0.1.1").Dial(ctx, "10.0.0.1:80")
		}
		c.Client.Close()
		c.Client = must.Get(client.New(client.Config{URLs: []string{"http://balancer"}, Types: booked, Dial: balancer}))
		for i := range 30 {
			key := fmt.Sprint("quay", i)
			if hostOfQuay(c, key) != c.Nodes[0].Config.Name && askModeOf[bookedFirst](t, c, actor.Key[quay](key), "1") == "booked" {
				t.Fatal("the reply draft is read as booked")
			}
		}
	})
}

func hostOfQuay(c *memcluster.Cluster, key string) string {
	var p api.Placement
	_, body := c.Nodes[0].Get("/v1/actors/quay/" + key + "/placement")
	c.Must(json.Unmarshal([]byte(body), &p))
	if p.Host == "" {
		c.Must(fmt.Errorf("no host in %s", body))
	}
	return p.Host
}
