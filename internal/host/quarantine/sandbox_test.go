package quarantine

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

type piped struct{ net.Conn }

func (p piped) Kill()                { p.Close() }
func (piped) Wait() *sandbox.Failure { return sandbox.Crash("exit status 2", "") }

// withSandbox opens a quarantine whose children run what setUp returns, and end if they call crash.
func withSandbox(t *testing.T, setUp func(crash func()) sandbox.Program) *Quarantine {
	q := Open(Config{Env: env.System(slog.New(slog.DiscardHandler)), Program: program, Launch: func() (sandbox.Process, error) {
		near, far := net.Pipe()
		go sandbox.Serve(far, setUp(func() { far.Close() }), nil)
		return piped{near}, nil
	}})
	t.Cleanup(func() {
		q.Close()
		time.Sleep(time.Minute)
	})
	return q
}

func handling(run func(app.Input) error) sandbox.Program {
	h := &app.Handler{Run: func(in app.Input) (app.Output, error) { return app.Output{}, run(in) }}
	return sandbox.Program{Types: app.Registry{"shipment": {Handlers: map[string]*app.Handler{"carrier_event": h, "other": h}}}}
}

// diedAt is a death, just now, at which those calls were running.
func diedAt(calls ...*Call) *pb.Death {
	d := &pb.Death{Id: deathIDs.Add(1), TimeMs: time.Now().UnixMilli()}
	for _, c := range calls {
		d.Codes, d.Calls = append(d.Codes, c.id().code), append(d.Calls, c.id().call)
	}
	return d
}

var deathIDs atomic.Uint64

func inNode(t *testing.T, q *Quarantine, c *Call) bool {
	return q.Vet(t.Context(), c, 2*time.Second) == nil
}

// unrehearsed reports whether a call goes straight to the node.
func unrehearsed(t *testing.T, q *Quarantine, c *Call) bool {
	var before, after dto.Metric
	return q.isolated.Write(&before) == nil && inNode(t, q, c) && q.isolated.Write(&after) == nil && after.Counter.GetValue() == before.Counter.GetValue()
}

// Each firing is a new call, which returns before its goroutine crashes. However seldom it fires,
// and whatever shares its sandbox, it must never return to the node.
func TestBugRepeatingTimerKills(t *testing.T) {
	for name, c := range map[string]struct {
		every     time.Duration
		bystander bool
	}{"alone": {time.Second, false}, "beside other code": {time.Second, true}, "daily": {24 * time.Hour, false}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q := withSandbox(t, func(crash func()) sandbox.Program {
					return handling(func(in app.Input) error {
						if in.Body == nil {
							time.AfterFunc(100*time.Millisecond, crash)
						}
						return nil
					})
				})
				deaths := 0
				for firing := range uint64(100) {
					timer, other := call(firing), call(firing)
					other.Part, other.Input.Body = "other", []byte("sound")
					ran := []*Call{timer}
					if c.bystander {
						inNode(t, q, other)
						ran = append(ran, other)
					}
					if inNode(t, q, timer) {
						d := diedAt(ran...)
						d.Crashed = true
						q.learn(d)
						deaths++
					}
					time.Sleep(c.every)
				}
				if deaths > 2 {
					t.Errorf("%d deaths", deaths)
				}
			})
		})
	}
}

func TestACrashThatNoSandboxShowsComesEverMoreSeldom(t *testing.T) {
	s, now, deaths := newSuspects(), time.Now(), 0
	for minute := range uint64(30 * 24 * 60) {
		now = now.Add(time.Minute)
		clear(s.onTrial) // each probation passes
		if s.judge(callID{1, minute}, now) == trusted {
			s.learn([]*pb.Death{{Id: minute, TimeMs: now.UnixMilli(), Crashed: true, Codes: []uint64{1}, Calls: []uint64{minute}}}, now)
			deaths++
		}
	}
	if deaths > 8 {
		t.Errorf("%d deaths in a month", deaths)
	}
}

// What a sandbox was set up without is run in the node, and is not taken to crash.
func TestBugSandboxLacksService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, func(func()) sandbox.Program { return sandbox.Program{} })
		pay := call(1)
		pay.Code = sandbox.Code{Role: sandbox.Provider, Name: "payments"}
		q.learn(diedAt(pay, call(1)), diedAt(pay, call(1)))
		if !inNode(t, q, pay) || !inNode(t, q, call(1)) || len(q.Crashes()) > 0 {
			t.Errorf("a call was kept from the node; crashes: %v", q.Crashes())
		}
	})
}

type farRows struct{ app.Rows }

func (farRows) Scan(_, _ string, _ func(app.Row) bool) error {
	time.Sleep(time.Millisecond)
	return nil
}

func TestWhatFailsOnlyInTheSandboxIsTriedInTheNode(t *testing.T) {
	for name, c := range map[string]struct {
		run   func(app.Input) error
		after time.Duration
		ends  bool
	}{
		"it lacks a global": {func(app.Input) error { panic("nil map") }, 0, true},
		"it waits for work": {func(app.Input) error { time.Sleep(time.Minute); return nil }, recently, false},
		"it is far from the rows": {func(in app.Input) (err error) {
			for range 25_000 {
				err = in.Rows.Scan("", app.AfterKeys, nil)
			}
			return err
		}, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q, suspect := withSandbox(t, func(func()) sandbox.Program { return handling(c.run) }), call(1)
				suspect.Input.Rows = farRows{}
				q.learn(diedAt(suspect))
				if c.after > 0 && inNode(t, q, suspect) {
					t.Error("it was tried in the node too soon")
				}
				if time.Sleep(c.after); !inNode(t, q, suspect) {
					t.Error("it was not tried in the node")
				}
				if q.prove(call(2).id()); inNode(t, q, suspect) != c.ends || unrehearsed(t, q, suspect) {
					t.Error("code that is proven deadly must be tried in the node after a rehearsal that ends, and only then")
				}
			})
		})
	}
}

func TestWithoutASandboxKillsHoldACallUpOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := open("")
		q.learn(diedAt(call(1)), diedAt(call(1)))
		for _, term := range []time.Duration{10 * time.Second, 80 * time.Second, 640 * time.Second} {
			q.learn(diedAt(call(1)))
			if time.Sleep(term - time.Second); inNode(t, q, call(1)) {
				t.Errorf("it ran before %v", term)
			}
			if time.Sleep(time.Second); !inNode(t, q, call(1)) {
				t.Errorf("it did not run after %v", term)
			}
		}
	})
}
