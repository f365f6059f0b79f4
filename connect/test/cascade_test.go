package test

import (
	"strings"
	"testing"
)

const gateKeys = "SELECT key FROM keelhaul.gate ORDER BY key"

func TestEndedParentTakesNoLiveChildsRow(t *testing.T) {
	const parent = "ALTER TABLE keelhaul.gate ADD parent text GENERATED ALWAYS AS (state->>'sign') STORED REFERENCES "
	for name, c := range map[string]struct {
		changes          []string
		twoSinks, refill bool
	}{
		"one sink":  {changes: []string{parent + "keelhaul.shipment ON DELETE CASCADE"}},
		"two sinks": {changes: []string{parent + "keelhaul.shipment ON DELETE CASCADE"}, twoSinks: true},
		"refill":    {changes: []string{parent + "keelhaul.shipment ON DELETE CASCADE", "CREATE TABLE notes (box text REFERENCES keelhaul.shipment)"}, refill: true},
		"through a table of the user's": {changes: []string{
			"CREATE TABLE links (box text PRIMARY KEY REFERENCES keelhaul.shipment ON DELETE CASCADE)", "INSERT INTO links VALUES ('a')", parent + "links ON DELETE CASCADE",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.pay("a", 1)
			w.keelhaul("send", "gate/child", "open", `{"sign": "a"}`)
			if w.configure(servers + "sinks:\n" + toPostgres); c.twoSinks {
				w.configure(withoutShipments + strings.NewReplacer("-sql", "-other", ", account, gate", "").Replace(toPostgres))
			}
			connector := w.run()
			const both = "SELECT s.key, g.key FROM keelhaul.shipment s, keelhaul.gate g"
			w.wantRows(both, "[[a child]]")
			connector.stop()
			for _, change := range c.changes {
				w.wantRows(change, "[]")
			}
			w.keelhaul("erase", "shipment/a", "--yes")
			if c.refill {
				w.command(0, "is empty", "refill", w.name+"-sql")
				connector.start()
				w.wantRows("SELECT after FROM keelhaul._stale WHERE type = 'shipment'", "[[a]]")
			} else {
				connector.start()
				w.wantRows("SELECT reason FROM keelhaul._refused", "[[ON DELETE CASCADE would take the row of gate/child with it]]")
				connector.says(`"shipment/a" and of 0 other`)
			}
			w.nowRows(both, "[[a child]]")
			w.keelhaul("send", "gate/child", "open", "{}")
			w.wantRows(paid, "[]")
			w.nowRows(gateKeys, "[[child]]")
			connector.says("ready\n")
		})
	}
}

func TestRowsThatReferToEachOtherGoOnceAllHaveEnded(t *testing.T) {
	w := newWorld(t)
	w.keelhaul("send", "gate/a", "open", `{"sign": "b"}`)
	w.keelhaul("send", "gate/b", "open", `{"sign": "a"}`)
	w.configure(servers + "sinks:\n" + toPostgres + "  parts: 2")
	c := w.run()
	w.wantRows(gateKeys, "[[a] [b]]")
	w.wantRows("ALTER TABLE keelhaul.gate ADD parent text GENERATED ALWAYS AS (state->>'sign') STORED REFERENCES keelhaul.gate ON DELETE CASCADE", "[]")
	w.keelhaul("erase", "gate/a", "--yes")
	w.wantRows("SELECT key FROM keelhaul._refused", "[[a]]")
	w.nowRows(gateKeys, "[[a] [b]]")
	w.keelhaul("erase", "gate/b", "--yes")
	w.wantRows(gateKeys, "[]")
	c.says("ready\n")
}

const gateHasParent = "ALTER TABLE keelhaul.gate ADD parent text GENERATED ALWAYS AS (state->>'sign') STORED REFERENCES keelhaul.shipment ON DELETE CASCADE"

func TestGuardFollowsARenamedSchema(t *testing.T) {
	w := newWorld(t)
	w.fillTables()
	w.wantRows(gateHasParent, "[]")
	w.keelhaul("send", "gate/child", "open", `{"sign": "a"}`)
	c := w.run()
	w.wantRows(gateKeys, "[[child] [g]]")
	c.stop()
	w.wantRows(`ALTER SCHEMA keelhaul RENAME TO live`, "[]")
	w.configure(servers + "sinks:\n" + strings.Replace(toPostgres, "postgres: {", "postgres: {schema: live, ", 1))
	w.run()
	w.keelhaul("erase", "shipment/a", "--yes")
	w.wantRows("SELECT reason FROM live._refused", "[[ON DELETE CASCADE would take the row of gate/child with it]]")
	w.keelhaul("erase", "gate/child", "--yes")
	w.wantRows("SELECT key FROM live.gate UNION SELECT key FROM live.shipment", "[[g]]")
}

func TestLostRowsThatReferToEachOtherGoAfterARefill(t *testing.T) {
	w := newWorld(t)
	w.fillTables()
	w.keelhaul("send", "gate/refused", "open", `{"sign": "kept"}`)
	w.keelhaul("send", "gate/refused", "toll", "{}")
	for _, change := range []string{
		`INSERT INTO keelhaul.gate VALUES ('lost', 1, '{"sign": "lost"}'), ('refused', 1, '{"sign": "kept"}')`,
		`INSERT INTO keelhaul.shipment VALUES ('lost', 1, '{"gate": "lost"}'), ('kept', 1, '{}')`,
		gateHasParent,
		"ALTER TABLE keelhaul.shipment ADD gate text GENERATED ALWAYS AS (state->>'gate') STORED REFERENCES keelhaul.gate ON DELETE CASCADE",
		"ALTER TABLE keelhaul.gate ADD CHECK (position < 2)",
		"CREATE TABLE notes (gate text REFERENCES keelhaul.gate ON DELETE CASCADE)",
		"INSERT INTO notes VALUES ('refused'), ('lost')",
	} {
		w.wantRows(change, "[]")
	}
	w.command(0, "is empty", "refill", w.name+"-sql")
	w.run()
	w.wantRows("SELECT after FROM keelhaul._stale WHERE type = 'shipment'", "[[kept]]")
	w.wantRows("SELECT key FROM keelhaul.shipment ORDER BY key", "[[a] [kept]]")
	w.nowRows(gateKeys, "[[g] [refused]]")
	w.nowRows("SELECT gate FROM notes", "[[refused]]")
}

// Until its own sink's copy is over, a row with the position 0 may be a live actor's.
func TestCascadeTakesNoStaleRowBeforeItsCopyIsOver(t *testing.T) {
	w := newWorld(t)
	w.pay("a", 1)
	w.keelhaul("send", "gate/child", "open", `{"sign": "a"}`)
	shipments := strings.NewReplacer("-sql", "-other", ", account, gate", "").Replace(toPostgres)
	w.configure(withoutShipments + shipments)
	c := w.run()
	const both = "SELECT s.key, g.key FROM keelhaul.shipment s, keelhaul.gate g"
	w.wantRows(both, "[[a child]]")
	c.stop()
	w.wantRows(gateHasParent, "[]")
	w.wantRows("CREATE TABLE notes (gate text REFERENCES keelhaul.gate ON DELETE CASCADE)", "[]")
	w.command(0, "is empty", "refill", w.name+"-sql")
	w.configure(servers + "sinks:\n" + shipments)
	w.run()
	w.keelhaul("erase", "shipment/a", "--yes")
	w.wantRows("SELECT reason FROM keelhaul._refused", "[[ON DELETE CASCADE would take the row of gate/child with it]]")
	w.nowRows(both, "[[a child]]")
}

// A retry has both actors in one page, and the parent's type comes first.
func TestErasureTakesNoStaleRowOfALiveChildWhoseStateIsRefused(t *testing.T) {
	w := newWorld(t)
	w.fillTables()
	w.wantRows(gateHasParent, "[]")
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CHECK ((state->'paid_cents')::int < 10)", "[]")
	w.wantRows("CREATE TABLE notes (gate text REFERENCES keelhaul.gate ON DELETE CASCADE)", "[]")
	w.keelhaul("send", "gate/child", "open", `{"sign": "a"}`)
	c := w.run()
	w.wantRows(gateKeys, "[[child] [g]]")
	w.wantRows("INSERT INTO notes VALUES ('child')", "[]")
	c.stop()
	w.keelhaul("send", "gate/child", "open", `{"sign": "nobody"}`)
	w.command(0, "is empty", "refill", w.name+"-sql")
	c.start()
	w.wantRows("SELECT key, copying FROM keelhaul._refused, keelhaul._cursors", "[[child false]]")
	c.stop()
	w.keelhaul("erase", "shipment/a", "--yes")
	w.pay("a", 10)
	c.start()
	w.wantRows("SELECT count(*), count(DISTINCT tried) FROM keelhaul._refused", "[[2 1]]")
	w.nowRows("SELECT key, position FROM keelhaul.gate JOIN notes ON gate = key", "[[child 0]]")
	w.keelhaul("send", "gate/child", "open", "{}")
	w.wantRows(paid, "[]")
	w.nowRows("SELECT gate FROM notes", "[[child]]")
}
