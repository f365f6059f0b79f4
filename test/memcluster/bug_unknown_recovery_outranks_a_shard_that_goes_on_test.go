//go:build openbugs

package memcluster_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Two of five nodes are recovered and then lost. Two others return, and are a majority of some shards, which so do not restart.
func TestBugUnknownRecoveryOutranksAShardThatGoesOn(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 20`)
		recoverAndPay := func(survivors []*memcluster.Node, id string) (tokens [80]ident.Token) {
			time.Sleep(10 * time.Second)
			for _, n := range survivors {
				oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
			}
			time.Sleep(10 * time.Second)
			recoverSide(t, c, survivors[0])
			for i := range tokens {
				var ack api.Ack
				status, body := twinsAsk(c, survivors[0], "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", i), id, `{"cents": 1}`)
				if status != http.StatusOK || json.Unmarshal(body, &ack) != nil {
					t.Fatalf("the story failed: %s", body)
				}
				tokens[i] = ack.Token
			}
			return tokens
		}
		time.Sleep(10 * time.Second)
		for _, n := range c.Nodes[:3] {
			n.PowerOff()
		}
		first := recoverAndPay(c.Nodes[3:], "first")
		c.Nodes[3].PowerOff()
		c.Nodes[4].PowerOff()
		c.Nodes[0].Start()
		c.Nodes[1].Start()
		for i, second := range recoverAndPay(c.Nodes[:2], "second") {
			if second <= first[i] {
				t.Fatalf("the token %d has been given out, and now there is %d", first[i], second)
			}
		}
	})
}
