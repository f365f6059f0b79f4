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

// withRivals recovers each of two nodes alone, above those tokens. Both take a second turn, and neither has heard of the other.
func withRivals(t *testing.T, above [2]ident.Token, test func(t *testing.T, c *memcluster.Cluster, a, b *memcluster.Node)) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		twinsPay(t, c, c.Nodes[0], 1, "before")
		time.Sleep(time.Second)
		c.Nodes[2].PowerOff()
		c.Net.Cut(twinsIPs(c.Nodes[:1]), twinsIPs(c.Nodes[1:2]))
		for i, n := range c.Nodes[:2] {
			time.Sleep(15 * time.Second)
			recoverWith(t, c, n, api.Recover{TokensAbove: above[i]})
			twinsPay(t, c, n, 1, "on "+n.Config.Name)
		}
		test(t, c, c.Nodes[0], c.Nodes[1])
	})
}

func readOn[T any](t *testing.T, n *memcluster.Node, path string) (answer T) {
	t.Helper()
	if status, body := n.Get("/v1/actors/shipment/1" + path); status != http.StatusOK || json.Unmarshal([]byte(body), &answer) != nil {
		t.Fatalf("%s answers %d %s", n.Config.Name, status, body)
	}
	return answer
}

func lastTokenOn(t *testing.T, n *memcluster.Node) ident.Token {
	t.Helper()
	turns := readOn[api.History](t, n, "/history").Turns
	return turns[len(turns)-1].Token
}

func TestChosenSideHasTokensAboveItsRivals(t *testing.T) {
	withRivals(t, [2]ident.Token{0, 8e15}, func(t *testing.T, c *memcluster.Cluster, a, b *memcluster.Node) {
		rivals := lastTokenOn(t, b)
		c.Net.Heal()
		time.Sleep(30 * time.Second)
		b.PowerOff()
		a.Kill() // only the saved meeting tells of the rival
		a.Start()
		time.Sleep(15 * time.Second)
		chooseSide(t, c, a)
		twinsPay(t, c, a, 1, "chosen")
		if got := lastTokenOn(t, a); got <= rivals {
			t.Errorf("the rival has given out the token %d, and now there is %d", rivals, got)
		}
	})
}

// A watcher takes a turn with its own last position and token for its own last turn.
func TestRivalsWithOneFloorShareNoToken(t *testing.T) {
	withRivals(t, [2]ident.Token{8e15, 8e15}, func(t *testing.T, _ *memcluster.Cluster, a, b *memcluster.Node) {
		if token := lastTokenOn(t, a); token == lastTokenOn(t, b) {
			t.Errorf("two different turns at position 2 have the token %d", token)
		}
	})
}

// Each side has had one recovery, as each of two restores of one backup has had one restore.
func TestWatchAfterARivalsReadExpires(t *testing.T) {
	withRivals(t, [2]ident.Token{}, func(t *testing.T, c *memcluster.Cluster, a, b *memcluster.Node) {
		read := readOn[api.State](t, a, "")
		c.Net.Heal()
		time.Sleep(30 * time.Second)
		chooseSide(t, c, b)
		twinsPay(t, c, b, 1, "chosen")
		query := fmt.Sprintf("/v1/actors/shipment/1/watch?from=%d&recoveries=%d", read.Position+1, read.Recoveries)
		response, err := c.HTTP.Get(b.URL + query)
		c.Must(err)
		if response.Body.Close(); response.StatusCode != http.StatusGone {
			t.Errorf("a watch from a turn that only the other side has is answered with %s", response.Status)
		}
	})
}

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
