//go:build openbugs

package calls_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

// The lost debit took one fee. Its repeat asks for two, and the bank answers as the first time, with no amount.
func TestBugSettleTrustsABareSuccess(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		fee := func(id string, cents int) {
			s.send("shipment/1/customs_fee", id, map[string]any{"account": "acme", "cents": cents})
		}
		s.noReceipts.Store(true)
		lose := mark(s)
		fee("first", 500)
		s.send("account/acme/settle", "lost", freight.Settle{})
		s.wantTaken(500)
		lose()
		fee("first", 500)
		fee("second", 300)
		s.send("account/acme/settle", "lost", freight.Settle{})
		s.release()
		s.send("account/acme/settle", "new", freight.Settle{})
		s.wantTaken(800)
	})
}
