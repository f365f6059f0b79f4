package calls_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

func (s *shop) holdService(name string) (hold api.ServiceHold) {
	s.t.Helper()
	s.Must(json.Unmarshal([]byte(s.want(http.StatusOK, "/v1/calls/hold", "", api.ServiceHold{Service: name})), &hold))
	return hold
}

func (s *shop) releaseService(hold api.ServiceHold) {
	s.t.Helper()
	s.want(http.StatusOK, "/v1/calls/release", "", hold)
	time.Sleep(2 * time.Second)
}

func TestHeldServiceGetsNoCallUntilItIsReleased(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(unreachable)
		s.order("1", order{Cents: 1})
		hold := s.holdService("bank")
		s.be(sound)
		s.order("2", order{Cents: 10, ByStranger: true}) // no turn was lost, so its key is in no doubt
		s.order("3", order{Name: "wrong", Cents: 100})
		s.restartAll(time.Second)
		s.wantNoAttempts(time.Minute)

		list := s.Nodes[1].Calls()
		if list.Held || len(list.HeldServices) != 1 || list.HeldServices[0] != hold || s.finding("service_held") == "" {
			t.Fatalf("the list is %+v, and doctor says %q", list, s.finding("service_held"))
		}
		for _, call := range list.Calls {
			if !call.Held || call.MayRepeat || call.KeyMayDiffer || call.NeverSent == (call.Attempts > 0) {
				t.Errorf("the list has %+v", call)
			} else if call.Name == "wrong" {
				s.want(http.StatusOK, "/v1/calls/skip", "", api.EndCall{Actor: call.Actor, ID: call.ID})
			}
		}
		s.wantEndings("skipped")
		s.wantTaken(0)
		s.releaseService(hold)
		s.wantTaken(11)
		if found := s.finding("service_held"); found != "" {
			t.Errorf("doctor still says %q", found)
		}
	})
}

// The attempt is cut off before it is journaled, and the next host finds the service held again.
func TestCallThatLeftBetweenTwoHoldsMayHaveActed(t *testing.T) {
	inShop(t, func(s *shop) {
		hold := s.holdService("bank")
		s.order("1", order{Name: "fee", Cents: 100})
		s.be(silent)
		s.releaseService(hold)
		s.holdService("bank")
		s.restartAll(time.Second)
		if _, attempts := s.books(); len(attempts) != 1 || s.onlyCall().NeverSent {
			t.Errorf("after %d attempts the call is %+v", len(attempts), s.onlyCall())
		}
		s.endOnlyCall("skip", "")
		s.wantEndings("skipped, in doubt")
	})
}

func TestHoldOfOneServiceLeavesOthersAlone(t *testing.T) {
	inShop(t, func(s *shop) {
		s.holdService("payments")
		s.order("1", order{Cents: 1})
		s.wantTaken(1)
		s.be(unreachable)
		s.order("2", order{Cents: 1, Deadline: new(5 * time.Second)})
		time.Sleep(6 * time.Second)
		s.wantEndings("paid 1", "deadline")
	})
}

func TestDeadlineStopsWhileItsServiceIsHeld(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(unreachable)
		s.order("1", order{Cents: 1, Deadline: new(30 * time.Second)})
		for range 2 { // each uses up about 3 s
			hold := s.holdService("bank")
			time.Sleep(time.Minute)
			s.releaseService(hold)
		}
		time.Sleep(20 * time.Second)
		s.wantEndings()
		time.Sleep(5 * time.Second)
		s.wantEndings("deadline")
	})
}

// No attempt is due that could notice the deadline.
func TestDeadlineThatAHoldHasPutOffEndsAWaitingCall(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(busy)
		s.order("1", order{Cents: 1, Deadline: new(10 * time.Second)})
		hold := s.holdService("bank")
		time.Sleep(15 * time.Second)
		s.releaseService(hold)
		s.wantEndings()
		time.Sleep(10 * time.Second)
		s.wantEndings("deadline")
	})
}

func TestServiceHoldOutlastsLostTurnsAndTheirRelease(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		hold := s.holdService("bank")
		s.order("1", order{Name: "a", Cents: 1, Deadline: new(10 * time.Second)})
		time.Sleep(time.Minute)
		mark(s)()
		s.release()
		s.wantNoAttempts(time.Minute)
		s.releaseService(hold)
		s.wantEndings("paid 1")
	})
}

func TestOrdersForServiceHoldsAreChecked(t *testing.T) {
	inShop(t, func(s *shop) {
		answer := s.want(http.StatusNotFound, "/v1/calls/hold", "", api.ServiceHold{Service: "bnak"})
		if !strings.Contains(answer, "payments") {
			t.Errorf("the answer names no service: %s", answer)
		}
		s.want(http.StatusBadRequest, "/v1/calls/hold", "", api.ServiceHold{})
		first := s.holdService("bank")
		if again := s.holdService("bank"); again != first {
			t.Errorf("a repeat has made %v of %v", again, first)
		}
		s.want(http.StatusBadRequest, "/v1/calls/hold", "", first)
		s.want(http.StatusBadRequest, "/v1/calls/release", "", api.ServiceHold{Service: "bank"})
		s.releaseService(first)
		s.releaseService(first)
		s.holdService("bank")
		s.order("1", order{Cents: 1})
		s.want(http.StatusConflict, "/v1/calls/release", "", first)
		s.wantNoAttempts(time.Minute)
	})
}

func TestServiceIsNotHeldBeforeTheVersionHasRisen(t *testing.T) {
	inShopAt(t, journal.Baseline, func(s *shop) {
		s.want(http.StatusConflict, "/v1/calls/hold", "", api.ServiceHold{Service: "bank"})
	})
}

// A node that was away at the hold hosts again as soon as it can.
func TestNodeThatMissedTheHoldMakesNoCall(t *testing.T) {
	inShop(t, func(s *shop) {
		s.Nodes[2].Kill()
		time.Sleep(10 * time.Second)
		answer := s.want(http.StatusOK, "/v1/calls/hold", "", api.ServiceHold{Service: "bank"})
		if want := `"unreached":["` + s.Nodes[2].Config.Name + `"]`; !strings.Contains(answer, want) {
			s.t.Errorf("the answer is %s, and lacks %s", answer, want)
		}
		s.order("1", order{Cents: 1, ByStranger: true, Also: strangers(30)})
		s.Nodes[2].Start()
		s.wantNoAttempts(time.Minute)
		s.wantTaken(0)
	})
}

// Two nodes of five are a majority of some shards' replicas. They go on hosting those until their leases end,
// which is after the others have taken them for dead.
func TestNodesThatAreCutOffBeginNoAttemptAfterTheHold(t *testing.T) {
	inShopOf(t, 5, 16, journal.Version, 0, func(s *shop) {
		s.be(unreachable)
		eager := order{Cents: 1, ByStranger: true, Retry: actor.Retry{FirstWait: time.Millisecond, LongestWait: time.Millisecond}}
		s.order("1", order{Also: slices.Repeat([]order{eager}, 100)})
		for i := 1; i < len(s.Nodes)-1; i++ {
			cutOff, rest := s.Nodes[i:i+2], slices.Concat(s.Nodes[:i], s.Nodes[i+2:])
			s.Net.Cut(ipsOf(cutOff), ipsOf(rest))
			status, answer := 0, ""
			for range 3 { // the directory may have no majority here
				if status, answer = s.post("/v1/calls/hold", "", api.ServiceHold{Service: "bank"}); status == http.StatusOK {
					time.Sleep(10 * time.Millisecond)
					s.wantNoAttempts(10 * time.Second)
					s.Net.Heal()
					slow := memnet.Conditions{Delay: 800 * time.Millisecond} // so their leases are back before their tables
					s.Net.Degrade(ipsOf(rest), ipsOf(cutOff), slow)
					s.wantNoAttempts(20 * time.Second)
					return
				}
			}
			s.t.Log(answer)
			s.Net.Heal()
			time.Sleep(20 * time.Second)
			s.releaseService(s.holdService("bank"))
		}
		s.t.Fatal("no hold has succeeded")
	})
}

func ipsOf(nodes []*memcluster.Node) (ips []string) {
	for _, n := range nodes {
		ips = append(ips, n.IP)
	}
	return ips
}

func strangers(n int) (orders []order) {
	for range n {
		orders = append(orders, order{Cents: 1, ByStranger: true})
	}
	return orders
}
