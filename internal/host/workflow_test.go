package host_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// errand is what a note may ask of its diary, beyond mail and plain timers.
type errand struct {
	Ask     actor.Key[diary] // asks it Query, and waits for Within
	Query   note
	Within  time.Duration
	Call    actor.Service[string, string] // calls it with Request
	Request string
	Every   time.Duration // repeats Query
	Timers  int           // sets so many for Query, all due after Within, whose names begin with Request
	Sequel  sequel

	Timer    string `json:",omitzero"` // sets it for Query, after Within
	Attempts int    `json:",omitzero"` // of the call, whose deadline is Within

	ChainUntil time.Time `json:",omitzero"` // until then, Timer sets itself again for an hour ago
}

func (e errand) run(t *actor.Turn[diary]) {
	switch {
	case e.Ask != "":
		actor.Ask(t, e.Ask, query{e.Query}, e.Within, e.Sequel)
	case e.Call != "" && e.Within > 0:
		actor.Call(t, e.Call, e.Request, e.Sequel, actor.Deadline(e.Within))
	case e.Call != "":
		actor.Call(t, e.Call, e.Request, e.Sequel, actor.Retry{Attempts: e.Attempts})
	case t.Now().Before(e.ChainUntil):
		t.SetTimer(e.Timer, -time.Hour, note{Hang: 10 * time.Millisecond, Errand: &e})
	case e.Timer != "":
		t.SetTimer(e.Timer, e.Within, e.Query)
	case e.Timers > 0:
		for i := range e.Timers {
			t.SetTimer(fmt.Sprint(e.Request, i), e.Within, e.Query)
		}
	default:
		t.RepeatTimer("later", t.Now().Add(e.Every), e.Every, e.Query)
	}
}

type query struct{ Note note }

func (q query) Answer(t *actor.Turn[diary]) (string, error) {
	return "re " + q.Note.Line, q.Note.Apply(t)
}

type sequel struct {
	Panic  bool
	Refuse bool   `json:",omitzero"`
	Pad    string `json:",omitzero"`
}

func (s sequel) Resume(t *actor.Turn[diary], reply string, err error) error {
	if err != nil {
		reply = err.Error()
	}
	return note{Line: reply, Panic: s.Panic, Refuse: s.Refuse}.Apply(t)
}

func (w *world) run(key, id string, e errand) {
	w.t.Helper()
	w.Must(w.send(key, note{Line: id, Errand: &e}).err)
}

// outside is a service that remembers the keys that it was given.
type outside struct {
	mu         sync.Mutex
	keys       []string
	open, most int
}

func (o *outside) provide(name actor.Service[string, string], limits actor.Limits, act func(ctx context.Context, attempt int) error) actor.Provider {
	return name.Provide(func(ctx context.Context, key, request string) (string, error) {
		o.mu.Lock()
		o.keys, o.open = append(o.keys, key), o.open+1
		o.most = max(o.most, o.open)
		attempt := len(o.keys)
		o.mu.Unlock()
		defer func() { o.mu.Lock(); o.open--; o.mu.Unlock() }()
		return "did " + request, act(ctx, attempt)
	}, limits)
}

func (o *outside) seen() (attempts, keys, atOnce int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.keys), len(slices.Compact(slices.Sorted(slices.Values(o.keys)))), o.most
}

func succeed(context.Context, int) error { return nil }

func hang(ctx context.Context, _ int) error {
	<-ctx.Done()
	return ctx.Err()
}

func (w *world) history(key string) []api.Turn {
	h, err := w.host.Load().History(w.t.Context(), ident.Actor{Type: "diary", Key: key}, 1, 100)
	w.Must(err)
	return h.Turns
}

func TestCallKeepsItsKeyThroughFailuresAndHosts(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var bank outside
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, func(ctx context.Context, attempt int) error {
			switch attempt {
			case 1:
				return errors.New("down")
			case 2:
				panic("a bug")
			case 3, 4:
				return hang(ctx, attempt)
			}
			return nil
		})}
		w.skew.Store(int64(1000 * time.Hour))
		w.run("a", "call", errand{Call: "bank", Request: "it"})
		time.Sleep(time.Minute) // this host's program has no such service
		w.moveTo(w.Nodes[1])
		w.skew.Store(0)
		w.Await("the fourth attempt", func() bool { n, _, _ := bank.seen(); return n == 4 })
		w.moveTo(w.Nodes[2])
		time.Sleep(time.Minute)
		w.wantLines("a", "call", "did it")
		if attempts, keys, _ := bank.seen(); attempts != 5 || keys != 1 {
			t.Errorf("%d attempts had %d keys", attempts, keys)
		}
		if h := w.history("a"); len(h) != 2 || h[1].From != "service/bank" || h[1].Exchange != bank.keys[0] || string(h[1].Result.Reply) != `"did it"` {
			t.Errorf("history: %+v", h)
		}
	})
}

func TestNoCallLeavesAnUnsavedOrRefusedTurn(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var bank outside
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, succeed)}
		w.moveTo(w.Nodes[1])
		w.wantCode(w.send("a", note{Line: "refused", Refuse: true, Errand: &errand{Call: "bank"}}), api.CodeRefused)
		w.Isolate(w.node)
		w.send("a", note{Line: "unsaved", Errand: &errand{Call: "bank"}})
		w.moveTo(w.Nodes[2])
		w.Net.Heal()
		time.Sleep(time.Minute)
		if attempts, _, _ := bank.seen(); attempts != 0 {
			t.Errorf("%d calls left", attempts)
		}
	})
}

func TestHungServiceIsLimitedAndDelaysNothingElse(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var hung, well outside
		w.providers = []actor.Provider{hung.provide("hung", actor.Limits{Concurrency: 8}, hang), well.provide("well", actor.Limits{}, succeed)}
		w.moveTo(w.Nodes[1])
		for i := range 400 {
			w.run("a", fmt.Sprint(i), errand{Call: "hung"})
		}
		w.run("b", "call", errand{Call: "well", Request: "it"})
		time.Sleep(100 * time.Millisecond)
		w.Must(w.send("b", note{Line: "set", Then: &note{Line: "fired"}}).err)
		time.Sleep(100 * time.Millisecond)
		w.wantLines("b", "call", "did it", "set", "fired")
		time.Sleep(10 * time.Minute)
		if _, keys, atOnce := hung.seen(); atOnce != 8 || keys != 400 {
			t.Errorf("%d calls were tried, %d at once; want each in its turn, 8 at once", keys, atOnce)
		}
		w.wantParked(0)
	})
}

func TestAnswerOrTimeOutResumesOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.loseReceipts.Store(true)
		w.run("answered", "ask", errand{Ask: "x", Query: note{Line: "q"}, Within: time.Minute})
		w.run("refused", "ask", errand{Ask: "y", Query: note{Refuse: true}, Within: time.Minute})
		w.run("late", "ask", errand{Ask: "z", Query: note{Line: "q", Hang: time.Second}, Within: time.Second / 2})
		w.run("self", "ask", errand{Ask: "self", Query: note{Line: "q"}, Within: time.Minute})
		time.Sleep(5 * time.Second)
		if p, err := w.host.Load().Pending(t.Context(), ident.Actor{Type: "diary", Key: "answered"}); err != nil || len(p.Timers) > 0 {
			t.Errorf("an answered question has left its time-out: %+v, %v", p.Timers, err)
		}
		w.moveTo(w.Nodes[1])
		w.loseReceipts.Store(false)
		w.Must(w.send("z", note{Line: "tell", Tell: "late", Then: &note{Line: "behind the dropped answer"}}).err)
		time.Sleep(2 * time.Minute)
		w.wantLines("answered", "ask", "re q")
		w.wantLines("refused", "ask", "no")
		w.wantLines("late", "ask", actor.ErrTimeout.Error(), "behind the dropped answer")
		w.wantLines("z", "q", "tell")
		w.wantLines("self", "ask", "q", "re q")
		if h := w.history("late"); len(h) != 3 || h[1].Timer != "ask/"+w.history("z")[0].Exchange {
			t.Errorf("history: %+v", h)
		}
		if refused := w.list(journal.RefusedList); len(refused) != 1 || refused[0].Actor != "diary/y" {
			t.Errorf("the refused question must be listed, and nothing else: %+v", refused)
		}
	})
}

func TestRepeatingTimer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.run("a", "set", errand{Every: time.Minute, Query: note{Line: "tick"}})
		w.run("refuses", "set", errand{Every: time.Minute, Query: note{Refuse: true}})
		w.run("stops", "set", errand{Every: time.Minute, Query: note{Line: "tick", Cancel: true}})
		time.Sleep(90 * time.Second)
		w.moveTo(w.Nodes[1])
		w.skew.Store(int64(time.Hour)) // sixty beats are missed
		time.Sleep(time.Minute)
		w.wantLines("a", "set", "tick", "tick", "tick")
		w.wantLines("stops", "set", "tick")
		h := w.history("refuses")
		if len(h) != 4 || (h[3].TimeMs-h[0].TimeMs)%60_000 > 5 {
			t.Errorf("refused or late, it must keep its beat: %+v", h)
		}
		w.Must(w.send("a", note{Line: "cancel", Cancel: true}).err)
		time.Sleep(5 * time.Minute)
		w.wantLines("a", "set", "tick", "tick", "tick", "cancel")
	})
}

func TestSlowActorWithManyTimersDelaysNobodyElses(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const timers = 1000
		w.run("slow", "set", errand{Timers: timers, Query: note{Hang: 100 * time.Millisecond, Refuse: true}})
		w.Must(w.send("b", note{Line: "set", In: time.Second, Then: &note{Line: "fired"}}).err)
		time.Sleep(2 * time.Second)
		w.wantLines("b", "set", "fired")
		time.Sleep(2 * time.Minute)
		if a := w.send("slow", note{Line: "last"}); a.Position != timers+2 {
			t.Errorf("after %d timers: %+v", timers, a)
		}
	})
}

func TestPendingCallIsShownWithADate(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.run("a", "call", errand{Call: "absent"})
		time.Sleep(10 * time.Second)
		p, err := w.host.Load().Pending(t.Context(), ident.Actor{Type: "diary", Key: "a"})
		w.Must(err)
		if in := time.Until(time.UnixMilli(p.Timers[0].DueMs)); in < -time.Second || in > time.Minute {
			t.Errorf("its next attempt is due in %v", in)
		}
	})
}

func TestLargeCallsHoldUpNeitherSmallOnesNorClients(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		services := make([]outside, 12)
		name := func(i int) actor.Service[string, string] { return actor.Service[string, string](fmt.Sprint("s", i)) }
		w.memory, w.providers = 4<<20, nil
		for i := range services {
			w.providers = append(w.providers, services[i].provide(name(i), actor.Limits{}, func(context.Context, int) error { time.Sleep(9 * time.Second); return nil }))
		}
		w.moveTo(w.Nodes[1])
		for i := range 8 * len(services) {
			w.run(fmt.Sprint(i), "call", errand{Call: name(i % len(services)), Request: strings.Repeat("x", 150<<10)})
		}
		time.Sleep(time.Second)
		for i := range services {
			if attempts, _, _ := services[i].seen(); attempts == 0 {
				t.Errorf("service %d waits for the others' calls", i)
			}
		}
		before, _, _ := services[0].seen()
		w.run("other", "call", errand{Call: "s0", Request: "x"})
		time.Sleep(time.Second)
		if after, _, _ := services[0].seen(); after != before+1 {
			t.Errorf("%d attempts began after a small call", after-before)
		}
		time.Sleep(20 * time.Minute)
		for i := range services {
			if attempts, _, _ := services[i].seen(); attempts < 8 {
				t.Errorf("service %d got %d calls", i, attempts)
			}
		}
	})
}

func TestALargeSequelSlowsNoLaterCall(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const calls = 20
		var slow outside
		w.providers = []actor.Provider{slow.provide("slow", actor.Limits{}, func(context.Context, int) error { time.Sleep(8 * time.Second); return nil })}
		w.moveTo(w.Nodes[1])
		w.run("a", "large", errand{Call: "slow", Sequel: sequel{Pad: strings.Repeat("x", 900<<10)}})
		time.Sleep(10 * time.Second)
		for i := range calls {
			w.run("a", fmt.Sprint(i), errand{Call: "slow"})
		}
		time.Sleep(5 * time.Minute)
		if _, _, atOnce := slow.seen(); atOnce != calls {
			t.Errorf("%d of %d calls were made at once", atOnce, calls)
		}
	})
}
