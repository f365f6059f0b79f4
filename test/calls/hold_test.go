package calls_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

func TestNoCallLeavesAfterLostTurnsUntilItIsReleased(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		if hold := get[api.Cluster](s, "/v1/cluster").CallsHeld; hold != "" {
			s.t.Fatalf("a new cluster holds its calls, under %s", hold)
		}
		s.be(unreachable)
		s.order("1", order{Cents: 1})
		lose := mark(s)
		lose()
		s.be(sound)
		s.order("2", order{Name: "named", Cents: 10, After: time.Second})
		s.order("3", order{Cents: 100, ByStranger: true})
		s.Nodes[0].Kill()
		s.Nodes[0].Start()
		time.Sleep(time.Minute)
		s.wantTaken(0)

		list := s.Nodes[0].Calls()
		if len(list.Calls) != 3 || !list.Held || list.Hold != get[api.Cluster](s, "/v1/cluster").CallsHeld || s.finding("calls_held") == "" {
			s.t.Fatalf("the list is %+v, and doctor says %q", list, s.finding("calls_held"))
		}
		// A backup has only committed turns. A recovery may keep one whose place another had taken.
		mayDiffer := map[string]bool{`{"Cents":100}`: true, `{"Cents":1}`: strings.HasSuffix(s.t.Name(), "/recovery")}
		for _, call := range list.Calls {
			if !call.Held || !call.MayRepeat || call.KeyMayDiffer != mayDiffer[string(call.Request)] {
				s.t.Errorf("the list has %+v", call)
			}
		}
		s.release()
		s.wantTaken(11)
		s.retry(s.onlyDoubt(api.KeyMayDiffer))
		if s.wantTaken(111); s.Nodes[0].Calls().Held || s.finding("calls_held") != "" {
			s.t.Error("calls are still said to be held")
		}
	})
}

func TestReleaseOfOneHoldNeverReleasesALaterOne(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		byRestore(s)()
		first := api.ReleaseCalls{Hold: s.Nodes[0].Calls().Hold}
		s.want(http.StatusBadRequest, "/v1/calls/release", "", api.ReleaseCalls{})
		s.want(http.StatusOK, "/v1/calls/release", "", first)
		s.want(http.StatusOK, "/v1/calls/release", "", first)
		mark(s)()
		s.order("1", order{Cents: 1})
		s.want(http.StatusConflict, "/v1/calls/release", "", first)
		s.wantNoAttempts(time.Minute)
		s.release()
		s.wantTaken(1)
	})
}

// The operator finds the repeat in the bank's books, and answers it from there.
func TestOperatorKeepsAnUnnamedRepeatFromBeingPaid(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		call := repeatUnnamed(s, mark)
		s.want(http.StatusOK, "/v1/calls/answer", "", api.EndCall{Actor: call.Actor, ID: call.ID, Reply: json.RawMessage("900")})
		s.wantEndings("paid 900")
		s.release()
		s.wantTaken(900)
	})
}

// This is a stated limit: see docs/guarantees.md. The backup is the same whether or not the bank was paid after it.
func TestUnnamedRepeatThatIsReleasedUnseenIsPaidTwice(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		repeatUnnamed(s, mark)
		s.release()
		s.wantTaken(1800)
	})
}

func repeatUnnamed(s *shop, mark loss) api.Call {
	lose := mark(s)
	s.order("1", order{Cents: 900, Stamped: true})
	lose()
	s.order("1", order{Cents: 900, Stamped: true})
	s.wantNoAttempts(time.Minute)
	s.wantTaken(900)
	call := s.onlyCall()
	if !call.KeyMayDiffer {
		s.t.Errorf("the list does not warn of %+v", call)
	}
	return call
}

func TestDeadlinesPauseUnderTheHold(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		s.be(unreachable)
		s.order("1", order{Cents: 1, Deadline: new(2 * time.Minute)})
		mark(s)()
		s.order("2", order{Cents: 2, Deadline: new(4 * time.Minute)})
		s.order("3", order{Name: "invoice", Cents: 3})
		s.order("4", order{Name: "invoice", Cancel: true})
		time.Sleep(10 * time.Minute)
		s.wantEndings("cancelled, in doubt")
		s.release()
		time.Sleep(85 * time.Second)
		s.wantEndings("cancelled, in doubt")
		time.Sleep(35 * time.Second)
		s.wantEndings("cancelled, in doubt", "deadline, in doubt")
		time.Sleep(110 * time.Second)
		s.wantEndings("cancelled, in doubt", "deadline, in doubt")
		time.Sleep(10 * time.Second)
		s.wantEndings("cancelled, in doubt", "deadline, in doubt", "deadline, in doubt")
	})
}

func TestRepeatThatIsCancelledAfterTheReleaseMayHaveActed(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		lose := mark(s)
		s.order("1", order{Name: "invoice", Cents: 900})
		lose()
		s.release()
		s.be(unreachable)
		s.order("1", order{Name: "invoice", Cents: 900})
		s.order("2", order{Name: "invoice", Cancel: true})
		s.wantTaken(900)
		s.wantEndings("cancelled, in doubt")
	})
}

func TestDeadlineThatPassedBeforeTheHoldStaysPassed(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		s.be(unreachable)
		s.order("1", order{Cents: 1, Deadline: new(2 * time.Minute)})
		lose := mark(s)
		time.Sleep(3 * time.Minute) // of which the new history knows nothing
		lose()
		s.be(sound)
		s.release()
		s.wantTaken(0)
		s.wantEndings("deadline, in doubt")
	})
}

func TestDeadlineStillAllowsForAHoldFromBeforeTheLoss(t *testing.T) {
	for name, released := range map[string]bool{"still held": false, "released": true} {
		t.Run(name, func(t *testing.T) {
			afterEachLoss(t, func(s *shop, mark loss) {
				s.be(unreachable)
				s.order("1", order{Cents: 1, Deadline: new(5 * time.Minute)})
				mark(s)()
				if time.Sleep(6 * time.Minute); released {
					s.release()
				}
				mark(s)()
				s.be(sound)
				s.release()
				time.Sleep(2 * time.Minute)
				s.wantTaken(1)
			})
		})
	}
}

func TestDeadlinePausesUnderEachOfTwoHolds(t *testing.T) {
	const made, deadline = 1000, 1100
	call := &pb.Timer{Call: &pb.Call{CountedMs: made, DeadlineMs: deadline}}
	for _, c := range []struct {
		holds [][2]int64
		want  int64
	}{
		{[][2]int64{{900, 1010}}, deadline + 10},
		{[][2]int64{{1010, 1030}, {1110, 1150}}, deadline + 20 + 40},
		{[][2]int64{{1010, 1030}, {1130, 1150}}, deadline + 20},
	} {
		settings := placement.Settings{ClusterVersion: journal.Version}
		for _, hold := range c.holds {
			settings.CallHoldsMs, settings.CallsReleasedMs = settings.WithHoldFrom(time.UnixMilli(hold[0])), hold[1]
		}
		if got := (journal.CallHold{HoldsMs: settings.CallHoldsMs, ReleasedMs: settings.CallsReleasedMs}).DeadlineMs(call); got != c.want {
			t.Errorf("after the holds %v the deadline is %d, want %d", c.holds, got, c.want)
		}
	}
}

func TestEachBreakUnderOneHoldHasADateAndMovesNoDeadline(t *testing.T) {
	call := &pb.Timer{Call: &pb.Call{CountedMs: 1000, DeadlineMs: 1100}}
	settings := placement.Settings{ClusterVersion: journal.Version}
	for date := int64(1010); date < 5000; date += 100 {
		settings.CallHoldsMs = settings.WithHoldFrom(time.UnixMilli(date))
		settings.History++
		if breaks := settings.Breaks(); breaks[0] != 1010 || breaks[len(breaks)-1] != date || len(breaks) != min(int(settings.History), 16) {
			t.Fatalf("after a break at %d the dates are %v", date, breaks)
		} else if got := (journal.CallHold{HoldsMs: settings.CallHoldsMs, ReleasedMs: 6000}).DeadlineMs(call); got != 6090 {
			t.Fatalf("after the breaks %v the deadline is %d", breaks, got)
		}
	}
}

func TestHeldCallShowsADeadlineThatHasPassed(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		s.be(unreachable)
		s.order("1", order{Name: "passed", Cents: 1, Deadline: new(2 * time.Minute)})
		s.order("2", order{Name: "paused", Cents: 2, Deadline: new(5 * time.Minute)})
		lose := mark(s)
		time.Sleep(3 * time.Minute)
		lose()
		time.Sleep(3 * time.Minute)
		shown := map[string]bool{}
		for _, call := range s.Nodes[0].Calls().Calls {
			shown[call.Name] = call.DeadlineMs != 0
		}
		if len(shown) != 2 || !shown["passed"] || shown["paused"] {
			s.t.Errorf("the held calls show these deadlines: %v", shown)
		}
	})
}

func TestCallThatARecoveryHasKeptStaysMarkedAfterARestore(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(unreachable)
		s.order("1", order{Cents: 1})
		byRecovery(s)()
		byRestore(s)()
		if call := s.onlyCall(); !call.KeyMayDiffer {
			s.t.Errorf("the list does not warn of %+v", call)
		}
	})
}
