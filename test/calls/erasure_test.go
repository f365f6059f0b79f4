package calls_test

import (
	"net/http"
	"strings"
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

// An erasure sets the count of debits back, and a skipped debit has left a name that the bank has never seen.
func TestErasureThatIsReplayedBeforeAnyDebitCollectsNothingTwice(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		fee := func(id string, cents int) {
			s.send("shipment/1/customs_fee", id, map[string]any{"account": "acme", "cents": cents})
		}
		settle := func(id string) { s.send("account/acme/settle", id, freight.Settle{}) }
		erase := func() { s.send("account/acme/"+api.EraseMessage, "erase", struct{}{}) }
		s.be(unreachable)
		fee("first fee", 500)
		settle("skipped")
		s.want(http.StatusOK, "/v1/calls/skip", "", api.EndCall{Actor: "account/acme", ID: s.onlyCall().ID})
		s.be(sound)
		settle("kept")

		lose := mark(s)
		fee("second fee", 300)
		settle("lost")
		erase()
		s.wantTaken(800)
		lose()
		settle("lost")
		erase()
		fee("second fee", 300)
		s.release()
		settle("new")
		s.wantTaken(800)
	})
}

func TestDoubtfulCallCanAlwaysBeEnded(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		mark(s)()
		s.release()
		s.order("erases itself", order{Name: "a", Cents: 1, Erase: true})
		s.order("times out", order{Name: "b", Cents: 2, Deadline: new(5 * time.Second)})
		time.Sleep(10 * time.Second)
		s.order("is cancelled", order{Name: "c", Cents: 4})
		s.order("cancels", order{Name: "c", Cancel: true})
		s.order("is skipped", order{Name: "d", Cents: 8})
		s.want(http.StatusOK, "/v1/calls/skip", "", api.EndCall{Actor: "till/a", ID: s.onlyCall().ID})
		s.wantEndings("deadline, in doubt", "cancelled, in doubt", "skipped, in doubt")

		s.order("outlives an erasure and a failed retry", order{Name: "e", Cents: 16})
		s.send("till/a/"+api.EraseMessage, "erase", struct{}{})
		s.be(unreachable)
		s.post("/v1/parked/retry", "", map[string]string{"actor": "till/a", "id": get[api.StuckList](s, "/v1/parked").Messages[0].ID})
		s.be(sound)
		s.sendDoubtfulCall()
		s.wantTaken(17)
		if calls, parked := s.Nodes[0].Calls().Calls, get[api.StuckList](s, "/v1/parked").Messages; len(calls)+len(parked) > 0 {
			s.t.Errorf("still pending: %+v, and parked: %+v", calls, parked)
		}
	})
}

// An erased actor cannot know what it had asked for, and the bank would repeat its old receipt.
func TestErasureUsesUpANameInDoubt(t *testing.T) {
	for _, story := range [][]string{{"erase", "skip"}, {"skip", "erase"}, {"skip", "erase", "restart"}} {
		t.Run(strings.Join(story, ", "), func(t *testing.T) {
			inShop(t, func(s *shop) {
				skip := func() { s.want(http.StatusOK, "/v1/calls/skip", "", api.EndCall{Actor: "till/a", ID: s.onlyCall().ID}) }
				steps := map[string]func(){
					"skip":    skip,
					"erase":   func() { s.send("till/a/"+api.EraseMessage, "erase", struct{}{}) },
					"restart": func() { s.restartAll(time.Second) },
				}
				s.be(forgetful)
				s.order("old", order{Name: "a", Cents: 300})
				for _, step := range story {
					steps[step]()
				}
				s.order("in doubt since the erasure", order{Name: "b", Cents: 5})
				skip()
				s.be(sound)
				s.order("new", order{Name: "a", Cents: 900})
				s.order("asks again", order{Name: "b", Cents: 5})
				s.wantEndings("skipped, in doubt", "name used", "paid 5")
			})
		})
	}
}
