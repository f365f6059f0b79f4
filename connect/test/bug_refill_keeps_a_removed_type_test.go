//go:build openbugs

package test

import (
	"fmt"
	"strings"
	"testing"
)

func TestBugRefillKeepsARemovedType(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.pay("a", 1)
	w.wantRows(paid, "[[a 1]]")
	c.stop()
	w.configure(servers + "sinks:\n" + strings.Replace(toPostgres, "shipment, ", "", 1))
	w.command(0, "is empty", "refill", w.name+"-sql")
	if rows := fmt.Sprint(w.sql(paid)); rows != "[]" {
		t.Errorf("the removed type still has %s", rows)
	}
}
