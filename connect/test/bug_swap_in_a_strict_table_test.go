//go:build openbugs

package test

import (
	"fmt"
	"testing"
)

func TestBugSwapInAStrictTableStaysRefused(t *testing.T) {
	w := newWorld(t)
	w.keelhaul("send", "gate/a", "open", `{"sign": 1}`)
	w.keelhaul("send", "gate/b", "open", `{"sign": 2}`)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.wantRows("SELECT count(*) FROM keelhaul.gate", "[[2]]")
	c.stop()
	w.wantRows("ALTER TABLE keelhaul.gate ADD sign text NOT NULL UNIQUE GENERATED ALWAYS AS (state->>'sign') STORED", "[]")
	w.keelhaul("send", "gate/a", "open", `{"sign": 2}`)
	w.keelhaul("send", "gate/b", "open", `{"sign": 1}`)
	w.pay("later", 1)
	c.start()
	w.wantRows(paid, "[[later 1]]")
	if rows := fmt.Sprint(w.sql("SELECT key FROM keelhaul._refused")); rows != "[]" {
		t.Errorf("the swapped rows stay refused: %s", rows)
	}
}
