//go:build openbugs

package host_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// The second of two pieces is applied behind a gap. Then both come to an actor that has seen
// neither, which stands for the same one in a backup from before the recovery.
func TestBugRestoreUndoesAGap(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		bank := w.withBank()
		both := func() *host.Delivery {
			route := journal.Route{From: ident.Actor{Type: "diary", Key: "a"}, To: ident.Actor{Type: "diary", Key: "restored b"}}
			return &host.Delivery{Route: route, Mail: inScope("payroll", 0, w.orders(1, "first", "second"))}
		}
		second := both().Mail[1:]
		second[0].Number = 1
		w.relayPast(second, func(uint64) bool { return false })
		w.host.Load().Receive(both(), func(host.Receipt, error) {})
		time.Sleep(time.Second)
		if _, keys, _ := bank.seen(); keys > 2 {
			t.Errorf("2 calls have had %d keys", keys)
		}
	})
}
