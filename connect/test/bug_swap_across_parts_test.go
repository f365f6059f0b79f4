//go:build openbugs

package test

import (
	"fmt"
	"testing"
)

func TestBugSwapAcrossPartsStaysRefused(t *testing.T) {
	w := newWorld(t)
	w.passSignsRound(3, uniqueSign)
	w.wantRows(gatesDealtWith, "[[8]]")
	w.wantRows("CREATE TABLE seen AS SELECT now() AS at", "[]") // to wait for a retry of them all
	w.wantRows("SELECT count(*) FROM keelhaul._refused, seen WHERE tried < at", "[[0]]")
	if rows := fmt.Sprint(w.sql("SELECT key FROM keelhaul._refused")); rows != "[]" {
		t.Errorf("the swapped rows stay refused: %s", rows)
	}
}
