package test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

// nowRows is [world.wantRows] without the wait.
func (w *world) nowRows(statement, want string) {
	w.Helper()
	if rows := fmt.Sprint(w.sql(statement)); rows != want {
		w.Fatalf("%s gives %s, want %s", statement, rows, want)
	}
}

// fillTables runs a sink until it has shipment/a and gate/g.
func (w *world) fillTables() {
	w.pay("a", 1)
	w.keelhaul("send", "gate/g", "open", "{}")
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.wantRows("SELECT s.key, g.key, copying FROM keelhaul.shipment s, keelhaul.gate g, keelhaul._cursors WHERE s.key = 'a'", "[[a g false]]")
	c.stop()
}

var withoutShipments = servers + "sinks:\n" + strings.Replace(toPostgres, "shipment, ", "", 1)

func TestRefillEmptiesARemovedType(t *testing.T) {
	for name, change := range map[string]string{
		"plain":                     "SET ROLE NONE",
		"another table referred to": "CREATE TABLE notes (gate text REFERENCES keelhaul.gate)",
		"another table dropped":     "DROP TABLE keelhaul.account",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.fillTables()
			w.wantRows(change, "[]")
			w.configure(strings.Replace(withoutShipments, "account, ", "", 1))
			w.command(0, "is empty", "refill", w.name+"-sql")
			w.nowRows(paid, "[]")
		})
	}
}

func TestRefillTakesNothingThatRefersToARemovedType(t *testing.T) {
	w := newWorld(t)
	w.fillTables()
	w.wantRows("CREATE TABLE notes (box text REFERENCES keelhaul.shipment ON DELETE CASCADE)", "[]")
	w.wantRows("INSERT INTO notes VALUES ('a')", "[]")
	w.configure(withoutShipments)
	w.command(1, "no longer has", "refill", w.name+"-sql")
	w.wantRows("UPDATE keelhaul._types SET sink = 'kept' WHERE type = 'shipment'", "[]")
	w.command(0, "is empty", "refill", w.name+"-sql")
	w.nowRows("SELECT box, position FROM notes, keelhaul.shipment", "[[a 1]]")
}

func TestRefillSparesATypeThatHasMovedToAnotherSink(t *testing.T) {
	w := newWorld(t)
	w.fillTables()
	w.configure(servers + "sinks:\n" + strings.NewReplacer("-sql", "-other", ", account, gate", "").Replace(toPostgres))
	w.command(0, "is empty", "refill", w.name+"-other")
	w.run()
	w.wantRows(paid, "[[a 1]]")
	w.configure(withoutShipments)
	w.command(0, "is empty", "refill", w.name+"-sql")
	w.nowRows(paid, "[[a 1]]")
}

func TestRefillRefusesATableThatNoSinkClaims(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ remedy, left string }{
		"it is given to the sink": {"INSERT INTO keelhaul._types VALUES ('shipment', '$NAME-sql')", "[]"},
		"it is kept":              {"INSERT INTO keelhaul._types VALUES ('shipment', 'kept')", "[[a 1]]"},
		"it is emptied":           {"TRUNCATE keelhaul.shipment", "[]"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.pay("a", 1)
			w.keelhaul("send", "gate/g", "open", "{}")
			w.configure(servers + "sinks:\n" + toPostgres)
			w.program = w.lastRelease()
			old := w.run()
			w.wantRows("SELECT s.key, g.key FROM keelhaul.shipment s, keelhaul.gate g", "[[a g]]")
			old.stop()
			w.wantRows("CREATE TABLE keelhaul.notes AS SELECT key, state FROM keelhaul.gate", "[]")
			w.configure(withoutShipments)
			w.command(1, "no sink claims the rows of shipment,", "refill", w.name+"-sql")
			w.nowRows("SELECT key FROM keelhaul.gate", "[[g]]")
			w.wantRows(strings.ReplaceAll(c.remedy, "$NAME", w.name), "[]")
			for range 2 {
				w.command(0, "is empty", "refill", w.name+"-sql")
				w.nowRows(paid, c.left)
			}
		})
	}
}

func TestRefillOfATopicRefusesActorsThatNoSinkClaims(t *testing.T) {
	w := newWorld(t)
	kept := w.keptKeys()
	both := servers + "sinks:\n" + strings.Replace(toTopic, "shipment", "shipment, gate", 1)
	w.pay("a", 1)
	w.keelhaul("send", "gate/g", "open", "{}")
	w.configure(both)
	w.program = w.lastRelease()
	c := w.run()
	eventually(t, "[gate/g shipment/a]", kept)
	c.stop()
	foreign := record("note/n", `{"text": "of another producer"}`)
	foreign.Topic = w.topic("out")
	must.Do(t, w.kafka.client.ProduceSync(t.Context(), foreign).FirstErr())
	w.configure(servers + "sinks:\n" + toTopic)
	w.command(1, "has actors of gate that name no sink", "refill", w.name+"-topic")
	eventually(t, "[gate/g note/n shipment/a]", kept)
	for _, file := range []string{both, servers + "sinks:\n" + toTopic} {
		w.configure(file)
		w.command(0, "is empty", "refill", w.name+"-topic")
		eventually(t, "[note/n]", kept)
	}
}

// keptKeys follows those that compaction would keep of the sinks' topic.
func (w *world) keptKeys() func() any {
	out := w.follow("out")
	return func() any {
		live := map[string]bool{}
		for _, r := range out() {
			if delete(live, string(r.Key)); r.Value != nil {
				live[string(r.Key)] = true
			}
		}
		return slices.Sorted(maps.Keys(live))
	}
}

func TestRefillOfATopicEmptiesAnIdleTypeThatTheLastReleaseWrote(t *testing.T) {
	w := newWorld(t)
	kept := w.keptKeys()
	w.keelhaul("send", "gate/idle", "open", "{}")
	w.configure(servers + "sinks:\n" + strings.Replace(toTopic, "shipment", "shipment, gate", 1))
	current := w.program
	w.program = w.lastRelease()
	c := w.run()
	eventually(t, "[gate/idle]", kept)
	c.stop()
	w.program = current
	c.start()
	w.pay("a", 1)
	eventually(t, "[gate/idle shipment/a]", kept)
	c.stop()
	w.configure(servers + "sinks:\n" + toTopic)
	w.command(0, "is empty", "refill", w.name+"-topic")
	eventually(t, "[]", kept)
	w.run()
	eventually(t, "[shipment/a]", kept)
}

func TestRefillOfATopicEmptiesARemovedTypeUnlessItHasMoved(t *testing.T) {
	w := newWorld(t)
	kept := w.keptKeys()
	refill := func(name, types string) {
		w.configure(servers + "sinks:\n" + strings.NewReplacer("-topic", name, "shipment", types).Replace(toTopic))
		w.command(0, "is empty", "refill", w.name+name)
	}
	w.pay("a", 1)
	w.keelhaul("send", "gate/g", "open", "{}")
	refill("-first", "shipment, gate")
	c := w.run()
	eventually(t, "[gate/g shipment/a]", kept)
	c.stop()
	refill("-second", "gate")
	eventually(t, "[shipment/a]", kept)
	w.run()
	eventually(t, "[gate/g shipment/a]", kept)
	refill("-first", "account")
	w.keelhaul("send", "gate/h", "open", "{}")
	eventually(t, "[gate/g gate/h]", kept)
}
