package placement

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A node that was slow gets its shards back, and then stands in for one that has grown busy.
// It now hosts 7,000 turns a second, and another replica of all its shards hosts 2,000.
func TestBugReturnedShardStays(t *testing.T) {
	const a, b, c = 1, 2, 3
	p := hostingPlayer{table: found(t, nodes(3, 1), Charter{Shards: 6}), rates: map[ident.Shard]float64{}}
	for _, s := range p.table.Shards {
		p.rates[s.ID] = 1000
	}
	slow := healthy
	slow.Waiting = 2
	p.machines = map[ident.Node]machine{a: slow, b: healthy, c: healthy}
	p.run(t, time.Minute)
	p.machines[a] = healthy
	p.run(t, 3*time.Minute)

	for _, s := range p.table.Shards {
		if s.Replicas[0] == b {
			p.rates[s.ID] = 5000
		}
	}
	p.run(t, time.Hour)
	if of := p.sample().Health; of[a].Turns > 3*of[c].Turns {
		t.Errorf("after an hour it still hosts %v turns a second, and its fellow %v: %s", of[a].Turns, of[c].Turns, p.hosts())
	}
}
