package host_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

func (w *world) list(l journal.List) (all []api.Stuck) {
	for at := journal.CursorAt(0); at.Slice() < ident.Slices; {
		page, next, err := w.host.Load().List(w.t.Context(), l, at)
		w.Must(err)
		all, at = append(all, page...), next
	}
	slices.SortStableFunc(all, func(a, b api.Stuck) int { return strings.Compare(a.Actor, b.Actor) })
	return all
}

func (w *world) wantParked(n int) []api.Stuck {
	w.t.Helper()
	parked := w.list(journal.ParkedList)
	if len(parked) != n {
		w.t.Fatalf("%d messages are parked, want %d: %+v", len(parked), n, parked)
	}
	return parked
}

func (w *world) unpark(s api.Stuck, skip bool) answer {
	a, _ := ident.ParseActor(s.Actor)
	answered := make(chan answer, 1)
	w.host.Load().Unpark(a, s.ID, skip, func(ack api.Ack, err error) { answered <- answer{ack, err} })
	return <-answered
}

func (w *world) tell(from, to string, n note) {
	w.t.Helper()
	w.Must(w.send(from, note{Line: "tell " + n.Line, Tell: actor.Key[diary](to), Then: &n}).err)
}

func TestParkedMailHoldsUpOnlyItsSenderUntilSkipped(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.tell("a", "b", note{Line: "poison", Panic: true})
		w.tell("a", "b", note{Line: "behind"})
		w.tell("a", "c", note{Line: "elsewhere"})
		time.Sleep(30 * time.Second)
		p := w.wantParked(1)[0]
		failures := w.node.Metric("keelhaul_host_handler_failures_total")
		w.tell("other", "b", note{Line: "other"})
		time.Sleep(time.Minute)
		w.wantLines("b", "other")
		w.wantLines("c", "elsewhere")
		if w.node.Metric("keelhaul_host_handler_failures_total") != failures || w.node.Metric("keelhaul_host_parked") != 1 {
			t.Error("a parked message is still run, or not counted")
		}

		w.moveTo(w.Nodes[1])
		w.wantCode(w.unpark(p, false), api.CodeHandlerFailed)
		shown, err := w.host.Load().Parked(t.Context(), ident.Actor{Type: "diary", Key: "b"}, p.ID)
		if err != nil || shown.From != "diary/a" || shown.Tries <= p.Tries || !strings.Contains(string(shown.Body), "poison") || !strings.Contains(shown.Reason, "as asked") {
			t.Errorf("shown as %+v, %v", shown, err)
		}
		if skip := w.unpark(p, true); skip.err != nil || skip.Position != 2 {
			t.Errorf("the skip got %+v", skip)
		}
		w.wantCode(w.unpark(p, true), api.CodeNotFound)
		time.Sleep(10 * time.Second)
		w.wantLines("b", "other", "behind")
		w.wantParked(0)
		if h := w.history("b"); len(h) != 3 || h[1].Outcome != api.Skipped || h[1].From != "diary/a" {
			t.Errorf("history: %+v", h)
		}
	})
}

func TestMendedProgramTakesWhatWasParked(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var bank outside
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, succeed)}
		w.moveTo(w.Nodes[1])
		w.run("call", "call", errand{Call: "bank", Request: "it", Sequel: sequel{Panic: true}})
		w.run("ask", "ask", errand{Ask: "x", Query: note{Line: "q"}, Within: time.Hour, Sequel: sequel{Panic: true}})
		w.run("both", "ask", errand{Ask: "y", Query: note{Line: "q"}, Within: time.Second, Sequel: sequel{Panic: true}})
		w.run("timer", "set", errand{Every: time.Minute, Query: note{Line: "tick", Panic: true}})
		for i := range 100 {
			w.tell(fmt.Sprint(i), "mail", note{Line: "mail", Panic: true})
		}
		time.Sleep(90 * time.Second)
		w.wantParked(104) // "both" has its answer parked, which has called off its time-out

		w.mended = true
		w.moveTo(w.Nodes[2])
		time.Sleep(40 * time.Second)
		w.wantParked(0)
		w.wantLines("call", "call", "did it")
		w.wantLines("ask", "ask", "re q")
		w.wantLines("both", "ask", "re q")
		w.wantLines("timer", "set", "tick", "tick")
		w.wantLines("mail", slices.Repeat([]string{"mail"}, 100)...)
		if attempts, _, _ := bank.seen(); attempts != 1 || len(w.history("both")) != 2 {
			t.Errorf("the call was made %d times, and the ask ended in %+v", attempts, w.history("both"))
		}
		if n := w.node.Metric("keelhaul_host_routes_waiting") + w.node.Metric("keelhaul_host_parked"); n != 0 {
			t.Errorf("%v routes and messages are still counted as waiting", n)
		}
	})
}

func TestParkedTimersAndQuestions(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must(w.send("cancelled", note{Line: "set", Then: &note{Panic: true}}).err)
		w.Must(w.send("hangs", note{Line: "set", Then: &note{Hang: 3 * time.Minute}}).err)
		w.run("asker", "ask", errand{Ask: "asked", Query: note{Panic: true}, Within: time.Hour})
		time.Sleep(150 * time.Second)
		w.wantParked(3)
		w.Must(w.send("cancelled", note{Line: "cancel", Cancel: true}).err)
		for _, p := range w.wantParked(2) {
			w.Must(w.unpark(p, true).err)
		}
		time.Sleep(10 * time.Minute)
		w.wantParked(0)
		if h := w.history("asker"); len(h) != 2 || !strings.HasPrefix(h[1].Result.Reason, "skipped") {
			t.Errorf("the asker must hear of the skip: %+v", h)
		}
		if h := w.history("hangs"); len(h) != 2 || h[1].Timer != "later" {
			t.Errorf("history: %+v", h)
		}
	})
}

func TestUnknownMessagesAndTypesAreParked(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for range 10 {
			for _, typ := range []string{"diary", "ghost"} {
				route := journal.Route{From: ident.Actor{Type: "diary", Key: "a"}, To: ident.Actor{Type: typ, Key: "b"}}
				w.host.Load().Receive(&host.Delivery{Route: route, Mail: []*pb.Mail{{Number: 1, Message: "newer", Body: []byte("{}")}}}, func(host.Receipt, error) {})
			}
			time.Sleep(3 * time.Second)
		}
		for _, p := range w.wantParked(2) {
			w.wantCode(w.unpark(p, false), api.CodeUnknownMessage)
		}
		if first := w.send("b", note{Line: "first"}); first.Position != 1 {
			t.Errorf("parking took a position: %+v", first)
		}
	})
}

func TestOverloadAndFailoverParkNothing(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		// Mail that waits minutes for its turn, and a handler that overruns for a
		// while, with a failover in the middle.
		const senders = 300
		w.tell("a", "starved", note{Line: "overruns", SlowUntil: time.Now().Add(100 * time.Second)})
		for i := range senders {
			w.tell(fmt.Sprint(i), "slow", note{Line: "slow", Hang: time.Second, Refuse: true})
		}
		for i := range 5 {
			time.Sleep(30 * time.Second)
			if w.wantParked(0); i == 2 {
				w.Isolate(w.node)
				w.moveTo(w.Nodes[1])
			}
		}
		time.Sleep(5 * time.Minute)
		w.wantParked(0)
		w.wantLines("starved", "overruns")
		if refused := w.list(journal.RefusedList); len(refused) != senders || refused[0].Reason != "no" || refused[0].Position != 1 {
			t.Errorf("%d of %d refusals are listed", len(refused), senders)
		}
		time.Sleep(90 * time.Minute)
		if refused := w.list(journal.RefusedList); len(refused) != 0 {
			t.Errorf("%d refusals outlived the retention", len(refused))
		}
	})
}

// Its successor may have parked the message since.
func TestCutOffHostCallsNoMessageUnparked(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Isolate(w.node)
		if a := w.unpark(api.Stuck{Actor: "diary/a", ID: "any"}, true); !errors.Is(a.err, host.ErrNotHost) {
			t.Errorf("got %+v", a)
		}
	})
}

// A shard keeps count of only so many failing messages.
func TestMessagesThatStoppedFailingLeaveRoomForOthersToBeParked(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const many = 4096
		for i := range 8 {
			w.run(fmt.Sprint(i), "failing", errand{Timers: many / 8, Query: note{Panic: true}})
		}
		time.Sleep(500 * time.Millisecond)
		for i := range 8 {
			w.run(fmt.Sprint(i), "replaced", errand{Timers: many / 8, Query: note{Refuse: true}})
		}
		w.tell("a", "b", note{Panic: true})
		time.Sleep(time.Minute)
		w.wantParked(1)
	})
}

func TestBugParkedMailIsResentForEver(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.moveTo(w.Nodes[1])
		w.Must(w.send("a", note{Line: "1", Tell: "b", Then: &note{Line: "first", Panic: true}}).err)
		w.Must(w.send("a", note{Line: "2", Tell: "b", Then: &note{Line: "second"}}).err)
		time.Sleep(time.Minute)
		var pieces, inquiries atomic.Int64
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			if pieces.Add(int64(len(d.Mail))); d.Inquiry != nil {
				inquiries.Add(1)
			}
			w.host.Load().Receive(d, func(r host.Receipt, _ error) { done(r) })
		})))
		time.Sleep(time.Minute)
		if pieces.Load() > 0 || inquiries.Load() > 60 {
			t.Errorf("in a minute, %d pieces were sent again, and %d inquiries", pieces.Load(), inquiries.Load())
		}
		w.mended = true
		w.moveTo(w.Nodes[2])
		time.Sleep(10 * time.Second)
		w.wantLines("b", "first", "second")
	})
}
