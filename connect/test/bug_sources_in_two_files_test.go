//go:build openbugs

package test

import (
	"encoding/json"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugSourcesInTwoFilesGiveOneID(t *testing.T) {
	w := newWorld(t)
	w.keelhaul("send", "gate/north", "open", "{}")
	for _, name := range []string{"in", "out"} {
		w.configure(servers + "sources:\n" + tollsBy(name))
		w.run()
	}
	w.produce(record("k", "{}", "in", "north", "out", "north"))
	w.settled(1)
	c := w.client()
	defer c.Close()
	var gate struct{ Trucks int }
	must.Do(t, json.Unmarshal(must.Get(c.Read(t.Context(), "gate", "north")).State, &gate))
	if gate.Trucks != 2 {
		t.Errorf("both sources have finished the record, and the actor has %d of its 2 messages", gate.Trucks)
	}
}
