package host

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

func TestActorsWithOneHashAreKeptApart(t *testing.T) {
	sought := ident.Actor{Type: "shipment", Key: "sought"}
	for gone := range 3 {
		var table actorTable
		var all []*activation
		for _, key := range []string{"before", "sought", "after"} {
			all = append(all, &activation{name: journal.NameOf(sought), actor: ident.Actor{Type: sought.Type, Key: key}})
			table.add(all[len(all)-1])
		}
		want := all[1]
		if table.remove(all[gone]); gone == 1 {
			want = nil
		}
		rest := slices.Collect(table.all())
		if table.find(sought) != want || len(rest) != 2 || table.count != 2 || slices.Contains(rest, all[gone]) {
			t.Errorf("without number %d it finds %v, and has %v", gone, table.find(sought), rest)
		}
	}
}
