package quarantine

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

var program = sandbox.Program{Types: app.Registry{"shipment": {Handlers: map[string]*app.Handler{
	"carrier_event": {Run: func(app.Input) (app.Output, error) { return app.Output{}, nil }},
}}}}

func open(file string) *Quarantine {
	return Open(Config{Env: env.System(slog.New(slog.DiscardHandler)), Program: program, File: file})
}

func call(number uint64) *Call {
	return &Call{Source: "0123456789abcdef", Number: number, Call: sandbox.Call{
		Code:  sandbox.Code{Role: sandbox.Handler, Name: "shipment", Part: "carrier_event"},
		Input: app.Input{Actor: ident.Actor{Type: "shipment", Key: "MSKU1234567"}},
	}}
}

func TestWithoutASandboxACallIsRefusedAfterThreeDeaths(t *testing.T) {
	file := filepath.Join(t.TempDir(), "quarantine")
	for deaths := range 4 {
		q := open(file)
		if q.Vet(t.Context(), call(2), time.Second) != nil {
			t.Errorf("after %d deaths, another call was refused", deaths)
		}
		err := q.Vet(t.Context(), call(1), time.Second)
		if diverted := err != nil; diverted != (deaths == 3) || diverted && !strings.Contains(err.Error(), "Node.Isolate") {
			t.Errorf("after %d deaths: %v, %v", deaths, diverted, err)
		}
		q.recorder.enter(call(1).id())
	}
}

func TestAnOrderlyEndIsNoDeath(t *testing.T) {
	file := filepath.Join(t.TempDir(), "quarantine")
	q := open(file)
	q.recorder.enter(call(1).id())
	q.Close()
	if history := open(file).history(); len(history.Deaths) > 0 {
		t.Error(history)
	}
}

func TestTheHistoryKeepsTheNewestDeathsThatFit(t *testing.T) {
	s, now := newSuspects(), time.Now()
	for i := range int64(10) {
		s.learn([]*pb.Death{{Id: uint64(i), TimeMs: i, Calls: make([]uint64, slotCount), Codes: make([]uint64, slotCount)}}, now)
	}
	r := newRecorder(make([]byte, fileBytes))
	r.save(s.history)
	if deaths := r.load().Deaths; len(deaths) != 2 || deaths[0].Id != 9 {
		t.Errorf("%d deaths are left", len(deaths))
	}
	r.history[100]++
	if deaths := r.load().Deaths; len(deaths) != 0 {
		t.Errorf("%d deaths were read from a damaged file", len(deaths))
	}
}

func TestSuspicionOfAWholeHandlerEnds(t *testing.T) {
	s, now := newSuspects(), time.Now()
	other := callID{code: 1, call: 99}
	die := func(id uint64, proven bool) {
		s.learn([]*pb.Death{{Id: id, TimeMs: now.UnixMilli(), Proven: proven, Codes: []uint64{1}, Calls: []uint64{id}}}, now)
	}
	want := func(when string, id callID, now time.Time, v verdict) {
		t.Helper()
		if got := s.judge(id, now); got != v {
			t.Errorf("%s: verdict %d, want %d", when, got, v)
		}
	}
	die(1, false)
	want("after one death", other, now, trusted)
	die(2, false)
	want("after two", other, now, suspected)
	s.onTrial[1] = now.Add(-2 * probation)
	want("after probation", other, now, trusted)
	die(3, true)
	s.onTrial[1] = now.Add(-2 * probation)
	want("after proof", other, now, suspected)
	want("an hour after proof", other, now.Add(recently), trusted)
	want("a call that was running", callID{1, 1}, now.Add(100*recently), suspected)
}

// BenchmarkTurn is what the quarantine adds to a turn, on a node that remembers no death and on one that does.
func BenchmarkTurn(b *testing.B) {
	for _, name := range []string{"calm", "wary"} {
		b.Run(name, func(b *testing.B) {
			q := open(filepath.Join(b.TempDir(), "quarantine"))
			if name == "wary" {
				q.prove(callID{1, 1})
			}
			var workers atomic.Uint64
			b.RunParallel(func(pb *testing.PB) {
				for c := call(workers.Add(1) << 32); pb.Next(); c.Number++ {
					if q.Vet(context.Background(), c, time.Second) == nil {
						_, _ = q.Run(context.Background(), c)
					}
				}
			})
		})
	}
}

func TestCallsThatHadReturnedAreSuspectOnlyAfterACrashOutsideAnyCall(t *testing.T) {
	const inside, outside = "goroutine 7 [running]:\ninternal/host/invoke.Program.Run(...)\n\n", "goroutine 9 [running]:\nmain.notify()\n\n"
	for report, want := range map[string]verdict{
		"": trusted, // SIGKILL
		"fatal error: stack overflow\n\n" + inside + outside: trusted,
		"panic: nil map\n\n" + outside + inside:              suspected,
	} {
		c := Config{Env: env.System(slog.New(slog.DiscardHandler)), Program: program, File: filepath.Join(t.TempDir(), "quarantine")}
		_, _ = open(c.File).Run(t.Context(), call(1))
		c.Env.KeepCrash = func(string) (string, error) { return report, nil }
		if got := Open(c).suspects.judge(call(1).id(), time.Now()); got != want {
			t.Errorf("after %q: verdict %d, want %d", report, got, want)
		}
	}
}

// Whole clusters show the need for this only if the right node wins an election; see test/poison.
func TestAfterADeathAPeerCountsOnlyOnceItIsWarned(t *testing.T) {
	const peer = ident.Node(2)
	file := filepath.Join(t.TempDir(), "quarantine")
	q := open(file)
	if !q.Warned(nil, peer) {
		t.Error("a node that knows of no death waits to warn its peer")
	}
	q.recorder.enter(call(1).id())

	q = open(file)
	q.warned.Store(peer, false) // the warning is on its way
	if q.Warned(nil, peer) {
		t.Error("the peer counts before it has answered")
	}
	told := open(filepath.Join(t.TempDir(), "quarantine"))
	if told.merge(q.firstWarning); told.suspects.judge(call(1).id(), time.Now()) != suspected {
		t.Error("the warning does not make the peer suspect the call")
	}
}

// Run notes a call, and makes it.
func (q *Quarantine) Run(ctx context.Context, c *Call) (sandbox.Return, error) {
	note := q.Note(c)
	defer note.End()
	return note.Run(ctx)
}
