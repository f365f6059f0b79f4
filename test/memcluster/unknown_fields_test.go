package memcluster_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A body with a misspelt field gets 400. If it were applied with a zero in that field's place,
// a deadline for the year 2100 would fire at once.
func TestBugMisspeltFieldIsApplied(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		body := strings.NewReader(`{"name": "demurrage", "due_at_ms": 4102444800000}`)
		request, _ := http.NewRequest(http.MethodPost, c.Nodes[0].URL+"/v1/actors/shipment/box/set_deadline", body)
		request.Header.Set("Idempotency-Key", "1")
		response, err := c.HTTP.Do(request)
		c.Must(err)
		response.Body.Close()
		time.Sleep(time.Second)
		if _, state := c.Nodes[0].Get("/v1/actors/shipment/box"); response.StatusCode != http.StatusBadRequest {
			t.Errorf("the send got %d, want 400; a second later the shipment is %s", response.StatusCode, state)
		}
	})
}
