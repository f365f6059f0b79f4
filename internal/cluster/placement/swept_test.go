package placement

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestOnlyARecoveryTakesBackThatTheSweepHasEnded(t *testing.T) {
	founders := []Member{{ID: 1, Name: "a", Machine: "a"}}
	if restored, err := Found(1, 1, founders, Charter{Backup: "b", Epoch: 2}); err != nil || restored.Swept() {
		t.Fatalf("a restored cluster has nothing to sweep, or %v", err)
	}
	table, err := Found(1, 1, founders, Charter{Shards: 2})
	if err != nil || !table.Swept() {
		t.Fatalf("a new cluster has something to sweep, or %v", err)
	}
	recovered := table.Shards[1]
	recovered.Epoch++
	if table = table.With(2, Rows{Shards: []Shard{recovered}}); table.Swept() {
		t.Error("it is still swept after a recovery")
	}
	table.SweptAt = table.SweepMark()
	lower, upper := recovered, recovered
	lower.Range.End, upper.Range.Start, upper.ID = ident.Slices-1, ident.Slices-1, 9
	if table = table.With(3, Rows{Shards: []Shard{lower, upper}}); len(table.Shards) != 3 || !table.Swept() {
		t.Errorf("a split into %d shards has taken it back", len(table.Shards))
	}
}
