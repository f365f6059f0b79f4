package test

import (
	"fmt"
	"testing"
)

func TestRefillKeepsWhatRefersToLiveActors(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	for _, key := range []string{"held", "kept", "lost"} {
		w.pay(key, 1)
	}
	w.wantRows(paid, "[[held 1] [kept 1] [lost 1]]")
	c.stop()
	w.wantRows("CREATE TABLE notes (box text REFERENCES keelhaul.shipment ON DELETE CASCADE)", "[]")
	w.wantRows("CREATE TABLE claims (box text REFERENCES keelhaul.shipment INITIALLY DEFERRED)", "[]")
	w.wantRows("INSERT INTO notes VALUES ('kept'), ('lost')", "[]")
	w.wantRows("INSERT INTO claims VALUES ('kept'), ('held')", "[]")
	w.keelhaul("erase", "shipment/held", "--yes")
	w.keelhaul("erase", "shipment/lost", "--yes")
	w.pay("new", 2)
	w.configure(servers + "sinks:\n" + toPostgres + "  parts: 2")
	w.command(0, "is empty", "refill", w.name+"-sql")
	c = w.run()
	w.wantRows("SELECT key, position FROM keelhaul.shipment ORDER BY key", "[[held 0] [kept 1] [new 1]]")
	c.says("before a refill")
	w.wantRows("DELETE FROM claims WHERE box = 'held'", "[]")
	w.wantRows(paid, "[[kept 1] [new 2]]")
	w.wantRows("SELECT box FROM notes", "[[kept]]")
	c.says("ready\n")
}

func TestRefusalOfAnotherStateSetsOffNoCascade(t *testing.T) {
	w := newWorld(t)
	open := func(key, body string) { w.keelhaul("send", "gate/"+key, "open", body) }
	open("parent", "{}")
	open("child", `{"sign": "parent"}`)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	const gates = "SELECT key FROM keelhaul.gate ORDER BY key"
	w.wantRows(gates, "[[child] [parent]]")
	w.wantRows("SELECT copying FROM keelhaul._cursors", "[[false]]")
	c.stop()
	w.wantRows("ALTER TABLE keelhaul.gate ADD parent text GENERATED ALWAYS AS (state->>'sign') STORED REFERENCES keelhaul.gate ON DELETE CASCADE", "[]")
	w.keelhaul("erase", "gate/parent", "--yes")
	open("parent", "{}")
	open("other", `{"sign": "nobody"}`)
	c.start()
	w.wantRows("SELECT position FROM keelhaul.gate WHERE key = 'parent'", "[[3]]")
	if rows := fmt.Sprint(w.sql(gates)); rows != "[[child] [parent]]" {
		t.Errorf("the table has %s", rows)
	}
}
