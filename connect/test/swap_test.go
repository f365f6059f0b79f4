package test

import (
	"fmt"
	"testing"
)

const (
	strictSign = "ALTER TABLE keelhaul.gate ADD sign text NOT NULL UNIQUE GENERATED ALWAYS AS (state->>'sign') STORED"
	gateSigns  = "SELECT string_agg(state->>'sign', '' ORDER BY key), (SELECT count(*) FROM keelhaul._refused) FROM keelhaul.gate"
)

// passSignsRound has each of eight gates take the next one's sign, while their sink is away and their table is changed.
func (w *world) passSignsRound(parts int, changes ...string) {
	sign := func(shift int) {
		for i := range 8 {
			w.keelhaul("send", fmt.Sprint("gate/", i), "open", fmt.Sprintf(`{"sign": %d}`, (i+shift)%8))
		}
	}
	sign(0)
	w.configure(servers + "sinks:\n" + toPostgres + fmt.Sprint("  parts: ", parts))
	c := w.run()
	w.wantRows(gateSigns, "[[01234567 0]]")
	c.stop()
	for _, change := range changes {
		w.wantRows(change, "[]")
	}
	sign(1)
	c.start()
}

func TestRowsOfAStrictTableSwapUniqueValues(t *testing.T) {
	w := newWorld(t)
	w.passSignsRound(1, strictSign)
	w.wantRows(gateSigns, "[[12345670 0]]")
}

func TestRowsOfDifferentPartsSwapUniqueValues(t *testing.T) {
	w := newWorld(t)
	w.passSignsRound(3, "CREATE UNIQUE INDEX ON keelhaul.gate ((state->>'sign'))")
	w.wantRows(gateSigns, "[[12345670 0]]")
}

// Each of these has something of the user's that would go with a deleted row.
func TestSwapDeletesNothingOfTheUsers(t *testing.T) {
	for name, changes := range map[string][]string{
		"column":      {"ALTER TABLE keelhaul.gate ADD note text", "UPDATE keelhaul.gate SET note = key", "CREATE VIEW notes AS SELECT note FROM keelhaul.gate"},
		"foreign key": {"CREATE TABLE notes AS SELECT key AS note FROM keelhaul.gate", "ALTER TABLE notes ADD FOREIGN KEY (note) REFERENCES keelhaul.gate ON DELETE CASCADE"},
		"trigger": {
			"CREATE TABLE notes AS SELECT key AS note FROM keelhaul.gate",
			"CREATE FUNCTION forget() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM notes WHERE note = OLD.key; RETURN NULL; END'",
			"CREATE TRIGGER forget AFTER DELETE ON keelhaul.gate FOR EACH ROW EXECUTE FUNCTION forget()",
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.passSignsRound(1, append(changes, strictSign)...)
			w.wantRows(gatesDealtWith, "[[8]]")
			w.wantRows("SELECT count(note) FROM notes", "[[8]]")
		})
	}
}

// gatesDealtWith counts those whose second sign is written or refused.
const gatesDealtWith = "SELECT count(*) FROM keelhaul.gate WHERE position = 2 OR key IN (SELECT key FROM keelhaul._refused)"
