package host_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Two sibling turns each send one actor two messages of one name. A backup's cut falls between them.
func TestBugRestoreParksSoundMail(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.withBank()
		const afterRestore = api.RecoveriesPerRestore*(afterRecovery-1) + 1
		lines := w.orders(1, "one", "two")
		w.relayPast(w.ordersOf(lines[0].Cause, 1, "net 1", "tax 1"), nil)
		w.relayPast(w.ordersOf(lines[1].Cause, afterRestore, "net 2", "tax 2"), func(number uint64) bool {
			t.Errorf("mail %d waits for an operator", number)
			return false
		})
	})
}
