package calls_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestErasureThatIsReplayedAfterItsFeesCollectsThemOnce(t *testing.T) {
	replayErasedAccount(t, "first fee", "settle", "second fee", "erase")
}

// replayErasedAccount loses two fees, their debit and the account's erasure, and sends them again in some order.
func replayErasedAccount(t *testing.T, order ...string) {
	afterEachLoss(t, func(s *shop, mark loss) {
		play := func(ids ...string) {
			for _, id := range ids {
				if cents, ok := map[string]int{"first fee": 500, "second fee": 300}[id]; ok {
					s.send("shipment/1/customs_fee", id, map[string]any{"account": "acme", "cents": cents})
				} else if id == "release" {
					s.release()
				} else if id == "erase" {
					s.send("account/acme/"+api.EraseMessage, id, struct{}{})
				} else {
					s.send("account/acme/settle", id, freight.Settle{})
				}
			}
		}
		lose := mark(s)
		play("first fee", "second fee", "settle", "erase")
		s.wantTaken(800)
		lose()
		play(order...)
		s.release()
		play("a new settle")
		s.wantTaken(800)
	})
}

// The repeated debit's receipt says that both fees are paid, but the erasure has dropped the sequel that would book it.
func TestErasureThatIsReplayedBeforeAFeeCollectsItOnce(t *testing.T) {
	replayErasedAccount(t, "first fee", "settle", "erase", "second fee")
}

func TestSettleBetweenAnErasureAndTheReleaseCollectsNothingTwice(t *testing.T) {
	replayErasedAccount(t, "first fee", "settle", "erase", "second fee", "an early settle")
}

// Here the receipt is booked, and the erasure takes the credit.
func TestErasureThatIsReplayedAfterTheReleaseCollectsNothingTwice(t *testing.T) {
	replayErasedAccount(t, "release", "first fee", "settle", "erase", "second fee")
}

func TestCallAfterAnErasedAnswerWaitsForAnOperator(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		s.order("before the loss", order{Name: "a", Cents: 1, Erase: true})
		s.order("nothing is lost yet", order{Name: "b", Cents: 2, Erase: true})
		mark(s)()
		s.release()
		s.order("no call since the loss", order{Erase: true})
		s.order("erases itself", order{Name: "c", Cents: 4, Erase: true})
		s.order("independent", order{Name: "d", Cents: 8, Alone: true})
		s.wantTaken(15)

		s.order("doubtful", order{Cents: 16})
		s.restartAll(time.Second)
		s.wantNoAttempts(6 * time.Minute) // beyond the retries of what is parked
		if s.finding("calls") == "" {
			s.t.Fatal("doctor says nothing of the call")
		}
		s.want(http.StatusOK, "/v1/calls/answer", "", api.EndCall{Actor: "till/a", ID: s.onlyCall().ID, Reply: []byte("16")})
		s.wantEndings("paid 8", "paid 16")

		s.order("still doubtful", order{Name: "e", Cents: 32, Erase: true})
		s.wantTaken(15)
		s.sendDoubtfulCall()
		s.order("after another erasure", order{Name: "f", Cents: 64})
		s.wantTaken(15 + 32)
		s.sendDoubtfulCall()
		s.order("vouched for", order{Name: "g", Cents: 128})
		s.wantEndings("paid 64", "paid 128")
	})
}

func (s *shop) sendDoubtfulCall() {
	s.t.Helper()
	parked := get[api.StuckList](s, "/v1/parked").Messages
	if len(parked) != 1 || parked[0].Doubt != api.ErasedAnswer {
		s.t.Fatalf("want one doubtful call, got %+v", parked)
	}
	s.want(http.StatusOK, "/v1/parked/retry", "", map[string]string{"actor": "till/a", "id": parked[0].ID})
}
