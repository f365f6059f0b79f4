package misuse_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type keptLine struct{ quietLine }

// Only the message that waives it has its id forgotten, and a sender that names such an id is told the truth.
func TestOnlyAWaivedIDExpires(t *testing.T) {
	types := []actor.Definition{actor.Define("quiet", actor.On[quietLine]("line", actor.ForgetID), actor.On[keptLine]("kept"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`, `"retention_ms": 7000`)
		want := func(status int, words, message, id string, header ...string) {
			t.Helper()
			got, body := post(c, "/v1/actors/quiet/x/"+message, fmt.Sprintf(`{"Line":%q}`, id), append(header, "Idempotency-Key", id)...)
			if got != status || !strings.Contains(body, words) {
				t.Errorf("%s got %d %s, want %d with %s", id, got, body, status, words)
			}
		}
		want(http.StatusOK, `"duplicate":false`, "line", "A")
		want(http.StatusOK, `"duplicate":false`, "kept", "K")
		time.Sleep(6 * time.Second)
		want(http.StatusOK, `"duplicate":true`, "line", "A")
		time.Sleep(20 * time.Second)

		want(http.StatusOK, `"duplicate":true`, "kept", "K")
		want(http.StatusTooEarly, "do not send it again", "line", "B", "Keelhaul-After", "A")
		want(http.StatusOK, `"duplicate":false`, "line", "B", "Keelhaul-After", "K")
		want(http.StatusOK, `"duplicate":false`, "line", "A")
		var read struct{ State quietLog }
		if getJSON(t, c, "/v1/actors/quiet/x", &read); !slices.Equal(read.State.Lines, []string{"A", "K", "B", "A"}) {
			t.Errorf("the actor has %q", read.State.Lines)
		}
	})
}
