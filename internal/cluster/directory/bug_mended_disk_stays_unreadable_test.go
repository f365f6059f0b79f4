package directory

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// After a plan is confirmed, the node's inventory is one that was taken during a fault. The disk itself is sound again.
func TestBugMendedDiskStaysUnreadable(t *testing.T) {
	for name, fault := range map[string]func(*inventory){
		"nothing could be read": func(inv *inventory) { inv.replicas = nil },
		"more rows were hidden": func(inv *inventory) { inv.replicas[0].Unreadable = []ident.Range{badBlock, {Start: 5000, End: 6000}} },
		"the log did not fit":   func(inv *inventory) { inv.replicas[0].Log = ident.Outline{inv.replicas[0].Log.Last()} },
		"the log lacked its end": func(inv *inventory) {
			r := &inv.replicas[0]
			r.LastIndex--
			r.Applied--
			r.Log[len(r.Log)-1].Index--
		},
	} {
		t.Run(name, func(t *testing.T) {
			withMishap(t, nothing, func(m mishap) {
				inv, err := m.donor.inventory(m.Context())
				m.must(err)
				m.confirmAndThen(m.donor, func() { fault(inv) })
				plan, err := m.keeper.Recover(m.Context(), api.Recover{})
				if m.must(err); len(plan.Shards) > 0 {
					t.Fatalf("shards still wait, and a second plan is %+v", plan)
				}
				m.lost.wipe()
				m.awaitWhole(3 * time.Minute)
			})
		})
	}
}
