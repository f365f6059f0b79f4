package misuse_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type till struct {
	Jammed  bool
	Settled int
}

type jam struct{ Jammed bool }

func (m jam) Apply(t *actor.Turn[till]) error {
	t.State.Jammed = m.Jammed
	return nil
}

// cashUp never returns if the till is jammed.
type cashUp struct{}

func (cashUp) Apply(t *actor.Turn[till]) error {
	if t.State.Jammed {
		time.Sleep(tillHangs)
	}
	t.State.Settled++
	return nil
}

// tillHangs stands for "for ever". The test must outlast it, since it may leave no goroutine behind.
const tillHangs = 3 * time.Minute

// A run that never returns must not bar a later message to that actor with the same name and body.
func TestBugOneHangBarsMessage(t *testing.T) {
	types := []actor.Definition{actor.Define("till", actor.On[jam]("jam"), actor.On[cashUp]("cash_up"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Mortal = true // which gives the nodes a sandbox
		c.Found(3, `"shards": 1`)
		defer time.Sleep(tillHangs)
		sent := 0
		send := func(key, message, body string, want int) {
			t.Helper()
			sent++
			status, answer := post(c, "/v1/actors/till/"+key+"/"+message, body, "Idempotency-Key", fmt.Sprint(sent))
			if status != want {
				t.Errorf("%s %s to till/%s, under a new id, got %d, want %d: %s", message, body, key, status, want, strings.TrimSpace(answer))
			}
		}

		send("mended", "jam", `{"Jammed":true}`, http.StatusOK)
		send("mended", "cash_up", `{}`, http.StatusInternalServerError)
		send("mended", "jam", `{"Jammed":false}`, http.StatusOK)
		time.Sleep(2 * time.Minute)
		send("other", "cash_up", `{}`, http.StatusOK)
		send("mended", "cash_up", `{}`, http.StatusOK)
	})
}
