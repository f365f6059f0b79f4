package test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

const (
	uniqueSign = "CREATE UNIQUE INDEX ON keelhaul.gate ((state->>'sign'))"
	strictSign = "ALTER TABLE keelhaul.gate ADD sign text NOT NULL UNIQUE GENERATED ALWAYS AS (state->>'sign') STORED"
	gateSigns  = "SELECT string_agg(state->>'sign', '' ORDER BY key), (SELECT count(*) FROM keelhaul._refused) FROM keelhaul.gate"
)

// cycle has each gate take the next one's sign.
func cycle(gates int) (signs []int) {
	for i := range gates {
		signs = append(signs, (i+1)%gates)
	}
	return signs
}

func (w *world) passSignsRound(parts int, changes ...string) {
	w.changeSigns(parts, cycle(8), changes...)
}

// changeSigns gives new signs to gates that had their own numbers, while their sink is away and their table is changed.
func (w *world) changeSigns(parts int, signs []int, changes ...string) {
	give := func(gate, sign int) {
		w.keelhaul("send", fmt.Sprint("gate/", gate), "open", fmt.Sprintf(`{"sign": %d}`, sign))
	}
	for gate := range signs {
		give(gate, gate)
	}
	w.configure(servers + "sinks:\n" + toPostgres + fmt.Sprint("  parts: ", parts))
	c := w.run()
	w.wantRows("SELECT count(*) FROM keelhaul.gate WHERE state->>'sign' = key", fmt.Sprintf("[[%d]]", len(signs)))
	c.stop()
	for _, change := range changes {
		w.wantRows(change, "[]")
	}
	for gate, sign := range signs {
		give(gate, sign)
	}
	c.start()
}

func TestRowsOfAStrictTableSwapUniqueValues(t *testing.T) {
	w := newWorld(t)
	w.passSignsRound(1, strictSign)
	w.wantRows(gateSigns, "[[12345670 0]]")
}

func TestLineOfRefusedRowsHoldsUpNoSwap(t *testing.T) {
	w := newWorld(t)
	w.changeSigns(1, []int{1, 0, 2, 2, 3, 4, 5, 6, 7, 8}, uniqueSign)
	w.wantRows(gateSigns, "[[1023456789 7]]")
}

// The cycle is longer than a retry, so that only a sweep writes it.
func TestCursorLosesItsMarkWithTheLastRefusedRow(t *testing.T) {
	w := newWorld(t)
	w.changeSigns(1, cycle(201), uniqueSign, "ALTER TABLE keelhaul.gate ADD CONSTRAINT first CHECK (position = 1)")
	w.wantRows("SELECT count(*) FROM keelhaul._refused", "[[201]]")
	w.wantRows("ALTER TABLE keelhaul.gate DROP CONSTRAINT first", "[]")
	w.wantRows("SELECT count(*) FROM keelhaul._refused", "[[0]]")
	w.wantRows("SELECT part FROM keelhaul._cursors WHERE cursor LIKE 'refused:%'", "[]")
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

// The trigger stands for another part, with which the first two tries deadlock.
func TestPageIsWrittenAgainAfterADeadlock(t *testing.T) {
	w := newWorld(t)
	w.fillTables()
	w.wantRows("CREATE SEQUENCE tries", "[]")
	w.wantRows("CREATE FUNCTION clash() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF nextval(''tries'') < 3 THEN RAISE deadlock_detected; END IF; RETURN NULL; END'", "[]")
	w.wantRows("CREATE TRIGGER clash AFTER INSERT ON keelhaul.shipment EXECUTE FUNCTION clash()", "[]")
	w.pay("a", 1)
	c := w.run()
	w.wantRows(paid, "[[a 2]]")
	if log := string(must.Get(os.ReadFile(c.file + ".log"))); strings.Contains(log, "40P01") {
		t.Errorf("the part has ended:\n%s", log)
	}
}
