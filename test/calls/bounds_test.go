package calls_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

var retryOnce = actor.Retry{Attempts: 1}

func TestCallEndsAndSaysWhetherTheServiceMayHaveActed(t *testing.T) {
	invoice := order{Name: "invoice", Cents: 1}
	enders := map[string]struct {
		order order
		end   func(*shop) // 10 s after the order
	}{
		"deadline":  {order{Cents: 1, Deadline: new(70 * time.Second)}, func(*shop) {}},
		"gave up":   {order{Cents: 1, Retry: actor.Retry{Attempts: 2, FirstWait: time.Minute}}, func(*shop) {}},
		"cancelled": {invoice, func(s *shop) { s.order("2", order{Name: "invoice", Cancel: true}) }},
		"skipped": {invoice, func(s *shop) {
			call := s.onlyCall()
			s.want(http.StatusOK, "/v1/calls/skip", "", api.EndCall{Actor: call.Actor, ID: call.ID})
		}},
	}
	for why, ender := range enders {
		for name, c := range map[string]struct {
			mood     mood
			failover bool
			doubt    string
		}{
			"never sent":                  {unreachable, false, ""},
			"never sent, but a failover":  {unreachable, true, ", in doubt"},
			"failed":                      {broken, false, ", in doubt"},
			"under way, and not answered": {silent, false, ", in doubt"},
		} {
			t.Run(why+"/"+name, func(t *testing.T) {
				inShop(t, func(s *shop) {
					s.be(c.mood)
					s.order("1", ender.order)
					if c.failover {
						s.restartAll(0)
					}
					s.wantEndings()
					ender.end(s)
					time.Sleep(3 * time.Minute)
					s.wantEndings(why + c.doubt)
					s.be(sound)
					s.wantNoAttempts(time.Minute)
					if calls := s.Nodes[0].Calls().Calls; len(calls) > 0 || s.finding("calls") != "" {
						s.t.Errorf("still pending: %+v; %s", calls, s.finding("calls"))
					}
				})
			})
		}
	}
}

func TestAnswerOnItsWayWinsOverACancellation(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(slow)
		s.order("1", order{Name: "invoice", Cents: 1})
		s.order("2", order{Name: "invoice", Cancel: true})
		s.wantEndings()
		time.Sleep(5 * time.Second)
		s.wantEndings("paid 1")
	})
}

func TestCallThatEndsAtOnceIsNeverSent(t *testing.T) {
	inShop(t, func(s *shop) {
		s.order("1", order{Name: "a", Cents: 1, Also: []order{{Name: "a", Cancel: true}}})
		s.order("2", order{Cents: 1, Deadline: new(time.Duration)})
		s.order("3", order{Name: "none", Cancel: true})
		s.wantEndings("cancelled", "deadline")
		if _, attempts := s.books(); len(attempts) > 0 {
			s.t.Errorf("the bank has had %d requests", len(attempts))
		}
	})
}

// The bank has four slots, and keeps each for a minute.
func TestDeadlineIsKeptHoweverManyCallsWait(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(silent)
		var crowd order
		for i := range 50 {
			crowd.Also = append(crowd.Also, order{Cents: 1 + i})
		}
		s.order("1", order{Cents: 1, Deadline: new(5 * time.Second)})
		s.order("2", crowd)
		time.Sleep(2900 * time.Millisecond)
		s.wantEndings()
		time.Sleep(400 * time.Millisecond)
		s.wantEndings("deadline, in doubt")

		s.order("3", order{Cents: 1, Deadline: new(2 * time.Second)})
		s.order("4", order{Name: "late", Cents: 1})
		s.order("5", order{Name: "late", Cancel: true})
		s.wantEndings("deadline, in doubt", "deadline", "cancelled")
	})
}

func TestDeadlinePassesDuringAnOutage(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(broken)
		s.order("1", order{Cents: 1, Deadline: new(time.Minute)})
		for _, n := range s.Nodes {
			n.Kill()
		}
		s.be(sound)
		s.restartAll(time.Hour)
		s.wantEndings("deadline, in doubt")
		s.wantTaken(0)
	})
}

func TestRetryPolicySetsTheWaits(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(broken)
		s.order("1", order{Cents: 1, Retry: actor.Retry{Attempts: 5, FirstWait: 20 * time.Second, LongestWait: 80 * time.Second}})
		time.Sleep(5 * time.Minute)
		_, attempts := s.books()
		if len(attempts) != 5 {
			s.t.Fatalf("%d attempts", len(attempts))
		}
		for i, most := range []time.Duration{20 * time.Second, 40 * time.Second, 80 * time.Second, 80 * time.Second} {
			if wait := attempts[i+1].Sub(attempts[i]); wait < most/2 || wait > most+time.Second {
				s.t.Errorf("wait %d was %v, and not %v cut by up to half", i+1, wait, most)
			}
		}
	})
}

func TestFailingCallIsShownAllTheTime(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(broken)
		s.order("1", order{Name: "invoice", Cents: 7, Retry: actor.Retry{FirstWait: 10 * time.Minute}})
		for look := range 10 {
			if look == 5 {
				s.restartAll(0)
			}
			time.Sleep(1500 * time.Millisecond)
			if said := s.finding("calls"); !strings.Contains(said, "till/a") || !strings.Contains(said, "the bank answered 503") {
				s.t.Fatalf("at look %d doctor says %q", look, said)
			}
		}
		if call := s.onlyCall(); call.Name != "invoice" || call.Attempts != 1 || call.LastError != "the bank answered 503" || string(call.Request) != `{"Cents":7}` || call.MayRepeat {
			s.t.Errorf("the list has %+v", call)
		}
		if timers := get[api.Pending](s, "/v1/actors/till/a/pending").Timers; len(timers) != 1 || timers[0].LastError != "the bank answered 503" || timers[0].Call != "invoice" {
			s.t.Errorf("pending are %+v", timers)
		}
		var gauges []string
		for _, n := range s.Nodes {
			_, metrics := n.Get("/metrics")
			gauges = append(gauges, metrics)
		}
		if n := strings.Count(strings.Join(gauges, ""), "\nkeelhaul_host_calls_failing 1\n"); n != 1 {
			s.t.Errorf("%d nodes count a failing call", n)
		}
		s.be(sound)
		time.Sleep(11 * time.Minute)
		if s.wantEndings("paid 7"); s.finding("calls") != "" {
			s.t.Errorf("doctor still says %q", s.finding("calls"))
		}
	})
}

func TestListHasEveryCallOfManyPages(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(broken)
		for i := range 3 {
			var crowd order
			for j := range 300 {
				crowd.Also = append(crowd.Also, order{Name: fmt.Sprint(j), Cents: 1, Deadline: new(time.Hour)})
			}
			s.send(fmt.Sprintf("till/%d/order", i), "1", crowd)
		}
		seen := map[string]bool{}
		for _, call := range s.Nodes[0].Calls().Calls {
			seen[call.Key] = true
		}
		if len(seen) != 900 {
			s.t.Errorf("%d of 900 calls are listed", len(seen))
		}
	})
}

func TestOperatorAnswersACall(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(broken)
		s.order("1", order{Name: "invoice", Cents: 9})
		call := s.onlyCall()
		answer := func(status int, id, reply, refusal string) {
			s.t.Helper()
			s.want(status, "/v1/calls/answer", "", api.EndCall{Actor: call.Actor, ID: id, Reply: json.RawMessage(reply), Refusal: refusal})
		}
		answer(http.StatusBadRequest, call.ID, `"nine"`, "")
		answer(http.StatusBadRequest, call.ID, "", "")
		answer(http.StatusBadRequest, call.ID, "9", "no")
		answer(http.StatusNotFound, call.Key+"~zz", "9", "")
		s.wantEndings()
		answer(http.StatusOK, call.ID, "5", "")
		answer(http.StatusNotFound, call.ID, "5", "")

		s.order("2", order{Cents: 9})
		answer(http.StatusOK, s.onlyCall().ID, "", "by hand")
		s.wantEndings("paid 5", "refused: by hand")
		s.wantNoAttempts(time.Minute)
	})
}

// Cancellations and deadlines fall at all moments of their calls' attempts, while hosts die.
func TestNoCallThatHasActedIsSaidNotTo(t *testing.T) {
	inShop(t, func(s *shop) {
		const tills = 200
		r := rand.New(rand.NewPCG(1, 2))
		for i := range tills {
			call := order{Name: "invoice", Cents: 1 + i, After: time.Duration(1+r.IntN(20_000)) * time.Millisecond}
			ending := order{Name: "invoice", Cancel: true, After: call.After + time.Duration(1+r.IntN(1+r.IntN(1000)))*time.Millisecond}
			if i%2 == 0 {
				call.Deadline = new(ending.After - call.After)
			}
			if status, answer := s.post(fmt.Sprintf("/v1/actors/till/%d/order", i), "1", order{Also: []order{call, ending}}); status != http.StatusOK {
				s.t.Fatal(answer)
			}
		}
		for step := range 100 {
			s.be([]mood{unreachable, unreachable, unreachable, forgetful, sound}[r.IntN(5)])
			if time.Sleep(200 * time.Millisecond); step%30 == 15 {
				s.Nodes[1+step%4/2].Kill()
				s.Nodes[1+step%4/2].Start()
			}
		}
		s.be(sound)
		time.Sleep(time.Minute)
		s.mu.Lock()
		taken := slices.Collect(maps.Values(s.taken))
		s.mu.Unlock()
		kinds := map[string]int{}
		for i := range tills {
			endings := get[struct{ State till }](s, fmt.Sprint("/v1/actors/till/", i)).State.Endings
			if len(endings) != 1 {
				s.t.Fatalf("till %d has had the sequels %q", i, endings)
			}
			paid, inDoubt := strings.HasPrefix(endings[0], "paid"), strings.HasSuffix(endings[0], "in doubt")
			if kinds[fmt.Sprint(paid, inDoubt)]++; !inDoubt && paid != slices.Contains(taken, 1+i) {
				s.t.Errorf("till %d was told %q, and the books say otherwise", i, endings[0])
			}
		}
		if len(kinds) != 3 {
			s.t.Errorf("the endings were only %v", kinds)
		}
	})
}

func TestAnswerIsKeptForASequelThatFails(t *testing.T) {
	inShop(t, func(s *shop) {
		s.order("1", order{Name: "a", Cents: 7, FailsUntil: time.Now().Add(5 * time.Second)})
		s.restartAll(time.Second)
		s.wantEndings("paid 7")
		if _, attempts := s.books(); len(attempts) != 1 {
			t.Errorf("the bank was asked %d times", len(attempts))
		}
	})
}
