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
