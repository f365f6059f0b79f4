package memcluster_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// recoverAlone recovers the cluster on one node, and returns the token of its next turn.
func (b *books) recoverAlone(n *memcluster.Node, id string) ident.Token {
	b.t.Helper()
	time.Sleep(10 * time.Second)
	lastCopyAsk(b.Cluster, n, "POST", "/v1/cluster/vouch", "", "{}")
	time.Sleep(10 * time.Second)
	_, err := lastCopyRecover(b.Cluster, n)
	b.Must(err)
	time.Sleep(10 * time.Second)
	status, body := lastCopyAsk(b.Cluster, n, "POST", "/v1/actors/shipment/1/payment", id, `{"cents": 1}`)
	var ack api.Ack
	if status != http.StatusOK || json.Unmarshal(body, &ack) != nil {
		b.t.Fatalf("the story failed: %s", body)
	}
	return ack.Token
}

// secondRecovery recovers n3, loses it, and recovers n1, which knows nothing of that. between comes before n1 starts.
func secondRecovery(t *testing.T, between func(n1 *memcluster.Node)) {
	withAPayment(t, func(t *testing.T, b *books) {
		b.Nodes[0].PowerOff()
		b.Nodes[1].PowerOff()
		first := b.recoverAlone(b.Nodes[2], "second")
		b.Nodes[2].PowerOff()
		between(b.Nodes[0])
		b.Nodes[0].Start()
		if second := b.recoverAlone(b.Nodes[0], "third"); second <= first {
			t.Errorf("the token %d has been given out, and now there is %d", first, second)
		}
	})
}

func TestBugSecondRecoveryRepeatsTokens(t *testing.T) { secondRecovery(t, func(*memcluster.Node) {}) }
