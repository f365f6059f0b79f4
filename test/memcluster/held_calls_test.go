package memcluster_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestCallsStayHeldWhileMailWaitsForAVerdict(t *testing.T) {
	withFlows(t, 7, func(t *testing.T, b *flowBooks) {
		loss := foundForFeeLoss(t, b.Cluster, "shipment")
		b.through, b.ledger = loss.through, loss.account
		b.play("a", chain(b.ledger))
		loss.recover()
		b.play("a", flow{Book: []int{2}, Ledger: chain(b.ledger).Ledger}) // other mail, of the same client's message
		order := fmt.Sprintf(`{"hold": %q}`, b.through.Calls().Hold)
		status, answer := paysTwiceAsk(b.Cluster, b.through, http.MethodPost, "/v1/calls/release", "", order)
		if status != http.StatusConflict || !strings.Contains(string(answer), "may be a repeat") || !b.through.Calls().Held {
			t.Fatalf("the release got %d: %s", status, answer)
		}
		b.skipParked()
		b.through.ReleaseCalls()
	})
}

// Such a cluster has most unnamed calls only in its history.
func TestKeysOfALineageWithoutScopesAreKnown(t *testing.T) {
	withFlows(t, 3, func(t *testing.T, b *flowBooks) {
		b.foundWithoutScopes(`"shards": 4`)
		b.play("a", drawFlows(4, 10, b.ledger)...)
		b.mu.Lock()
		unknown := maps.Clone(b.cents)
		b.mu.Unlock()
		made := len(unknown)
		for after, more := "", true; more; more = after != "" {
			var page api.CallKeys
			_, body := b.through.Get("/v1/calls/keys?after=" + after)
			b.Must(json.Unmarshal([]byte(body), &page))
			for _, key := range page.Keys {
				delete(unknown, key)
			}
			after = page.Next
		}
		if made == 0 || len(unknown) > 0 {
			t.Errorf("%d of %d keys are unknown", len(unknown), made)
		}
	})
}
