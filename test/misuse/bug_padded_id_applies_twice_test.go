package misuse_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// HTTP strips the ends of a header and a batch does not, so an id that a header cannot carry
// unchanged must be refused. Otherwise one copy of a message is applied by each route.
func TestBugPaddedIDAppliesTwice(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("quiet", actor.On[quietLine]("line"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		inBatch := func(id, after string) string {
			batch, err := json.Marshal(api.Batch{Sends: []api.Send{{Type: "quiet", Key: "x", Message: "line", ID: id, After: after, Body: []byte(`{"Line":"fee"}`)}}})
			c.Must(err)
			_, answer := post(c, "/v1/batch", string(batch))
			return answer
		}
		for _, id := range []string{"INV-812   ", " INV-812", "INV-812\t", "\tINV-812", "INV-812\r\n", "INV\n812", "INV-812\x00", "INV\x7f", " "} {
			for _, answer := range []string{inBatch(id, ""), inBatch("next", id)} {
				if !strings.Contains(answer, `"status":400`) {
					t.Errorf("a batch that names %q got %s", id, answer)
				}
			}
			_, err := c.Client.Send(t.Context(), client.Message{Type: "quiet", Key: "x", Name: "line", ID: id, Body: []byte(`{"Line":"fee"}`)})
			if !api.HasCode(err, api.CodeInvalid) {
				t.Errorf("the client's send of %q got %v", id, err)
			}
		}
		fit := []string{"INV 812", "INV\t812", "INV, 812", "\u00a0INV\u0085", `"INV"`}
		for _, id := range fit {
			inBatch(id, "")
			if status, answer := post(c, "/v1/actors/quiet/x/line", `{"Line":"fee"}`, "Idempotency-Key", id); status != http.StatusOK || !strings.Contains(answer, `"duplicate":true`) {
				t.Errorf("the repeat of %q got %d %s", id, status, answer)
			}
		}
		var read struct{ State quietLog }
		if getJSON(t, c, "/v1/actors/quiet/x", &read); !slices.Equal(read.State.Lines, slices.Repeat([]string{"fee"}, len(fit))) {
			t.Errorf("%d ids were fit, and the actor has %q", len(fit), read.State.Lines)
		}
	})
}
