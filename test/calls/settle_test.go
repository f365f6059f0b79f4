package calls_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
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

// afterEachLostDebit plays a story after a lost debit of none, one and both of two fees, at a bank whose successes
// carry no amount. It begins once both fees and the settle have been sent again, so the nodes cannot tell the three apart.
func afterEachLostDebit(t *testing.T, story func(s *shop, taken int)) {
	for lostFees, taken := range []int{0, 500, 800} {
		t.Run(fmt.Sprint(taken), func(t *testing.T) {
			afterEachLoss(t, func(s *shop, mark loss) {
				settle := func(fees int) {
					for i, cents := range []int{500, 300}[:fees] {
						s.send("shipment/1/customs_fee", fmt.Sprint(i), map[string]any{"account": "acme", "cents": cents})
					}
					s.send("account/acme/settle", "lost", freight.Settle{})
				}
				s.noReceipts.Store(true)
				lose := mark(s)
				settle(lostFees)
				s.wantTaken(taken)
				s.wantSettled(taken, 0)
				lose()
				settle(2)
				story(s, taken)
			})
		})
	}
}

func (s *shop) wantSettled(cents, unconfirmed int) {
	s.t.Helper()
	a := get[struct{ State freight.Account }](s, "/v1/actors/account/acme").State
	if a.SettledCents != int64(cents) || a.UnconfirmedCents != int64(unconfirmed) {
		s.t.Fatalf("want %d cents settled and %d unconfirmed, got %+v", cents, unconfirmed, a)
	}
}

func TestBareSuccessAfterALossIsShownAsUnconfirmed(t *testing.T) {
	afterEachLostDebit(t, func(s *shop, _ int) {
		s.release()
		s.wantSettled(800, 800)
	})
}

func TestSettleThatIsAnsweredFromTheBooksNeedsNoReceipts(t *testing.T) {
	afterEachLostDebit(t, func(s *shop, taken int) {
		if call := s.onlyCall(); taken > 0 {
			s.want(http.StatusOK, "/v1/calls/answer", "", api.EndCall{Actor: call.Actor, ID: call.ID, Reply: fmt.Appendf(nil, `{"cents": %d}`, taken)})
		}
		s.release()
		s.send("account/acme/settle", "new", freight.Settle{})
		s.wantTaken(800)
		s.wantSettled(800, 800-taken)
	})
}
