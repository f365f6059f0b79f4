package calls_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

// The lost debit took both fees. Its repeat asks for one, and the other is settled before its receipt has come.
func TestSettleThatFindsLessOpenTakesNoFeeTwice(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		fee := func(id string, cents int) {
			s.send("shipment/1/customs_fee", id, map[string]any{"account": "acme", "cents": cents})
		}
		lose := mark(s)
		fee("first", 500)
		fee("second", 300)
		s.send("account/acme/settle", "lost", freight.Settle{})
		s.wantTaken(800)
		lose()
		fee("first", 500)
		s.send("account/acme/settle", "new", freight.Settle{})
		fee("second", 300)
		s.send("account/acme/settle", "lost", freight.Settle{})
		s.release()
		s.wantTaken(800)
	})
}
