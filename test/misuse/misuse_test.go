// Package misuse_test has clients that choose their bytes with malice, and handlers with
// ordinary bugs. Each story runs on whole nodes, and asks what became of everybody else.
package misuse_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// alarm is an actor that counts how often its timers have fired.
type alarm struct{ Rung int }

// set sets a timer of each name.
type set struct {
	Names   []string
	DueUnix int64
	Ring    ring
}

func (m set) Apply(t *actor.Turn[alarm]) error {
	for _, name := range m.Names {
		t.SetTimerAt(name, time.Unix(m.DueUnix, 0), m.Ring)
	}
	return nil
}

type ring struct {
	Takes      time.Duration
	PanicUntil time.Time
	// Next, if set, is when to ring again, and after that each second. Beats that are
	// in the past are not skipped.
	Next time.Time
	Pad  string `json:",omitempty"` // makes the body large
}

func (m ring) Apply(t *actor.Turn[alarm]) error {
	if time.Sleep(m.Takes); t.Now().Before(m.PanicUntil) {
		panic("not mended yet")
	}
	if due := m.Next; !due.IsZero() {
		m.Next = due.Add(time.Second)
		t.SetTimerAt("again", due, m)
	}
	t.State.Rung++
	return nil
}

var alarms = []actor.Definition{actor.Define("alarm", actor.On[set]("set"), actor.On[ring]("ring"))}

func setAlarm(t *testing.T, c *memcluster.Cluster, key string, m set) {
	t.Helper()
	body, err := json.Marshal(m)
	c.Must(err)
	_, err = c.Client.Send(t.Context(), client.Message{Type: "alarm", Key: key, Name: "set", Body: body})
	c.Must(err)
}

func rung(t *testing.T, c *memcluster.Cluster, key string) int {
	t.Helper()
	read, err := c.Client.Read(t.Context(), "alarm", key)
	c.Must(err)
	var state alarm
	c.Must(json.Unmarshal(read.State, &state))
	return state.Rung
}

func parked(c *memcluster.Cluster) int {
	_, body := c.Nodes[0].Get("/v1/parked")
	var list api.StuckList
	c.Must(json.Unmarshal([]byte(body), &list))
	return len(list.Messages)
}
