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

type lateLedger struct{ Cents int }

type lateCharge struct{ Cents int }

func (m lateCharge) Apply(t *actor.Turn[lateLedger]) error {
	t.State.Cents += m.Cents
	return nil
}

// An acknowledged message is applied exactly once, even through redelivery. With no option
// given, that holds for a redelivery long after the retention too.
func TestBugIDForgottenAfterRetention(t *testing.T) {
	types := []actor.Definition{actor.Define("ledger", actor.On[lateCharge]("charge"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`, `"retention_ms": 70000`)
		for range 2 {
			if status, body := post(c, "/v1/actors/ledger/acme/charge", `{"Cents": 900}`, "Idempotency-Key", "invoice-812"); status != http.StatusOK {
				t.Fatal(body)
			}
			time.Sleep(3 * time.Minute)
		}
		var read struct{ State lateLedger }
		if getJSON(t, c, "/v1/actors/ledger/acme", &read); read.State.Cents != 900 {
			t.Errorf("one charge of 900, delivered twice, left %d", read.State.Cents)
		}
	})
}
