package quarantine

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// Earlier releases keep code out of the node while the history has a recent proof, and know of no other way.
func TestBugEarlierReleasesIgnoreARemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rig(t)
		r.learn(diedAt(call(1)), diedAt(call(1)))
		r.tryAll(t, call(1))
		for after, want := range map[time.Duration]bool{0: true, inquestTime - time.Second: true, inquestTime: false} {
			if _, kept := recent(r.history().Deaths, time.Now().Add(after)); kept != want {
				t.Errorf("after %v, that an earlier release keeps the code out is %v", after, kept)
			}
		}
	})
}

// The clock of the node that remands is behind those that dated the kills. They are not two further ones.
func TestBugASlowClockCountsKillsTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rig(t)
		for range 2 {
			d := diedAt(call(1))
			d.TimeMs += 20_000
			r.learn(d)
		}
		for range 3 {
			r.tryAll(t, call(1))
		}
		time.Sleep(inquestTime)
		r.tryAll(t, call(2)) // begins the probation
		if time.Sleep(time.Minute); !inNode(t, r.Quarantine, call(3)) {
			t.Error("two kills have barred the handler for longer than a remand")
		}
	})
}

// The history has no room to keep a remand until the next two deaths. That must not make each time the first.
func TestWhatKillsOnlyANodeIsContainedInACrowdedHistory(t *testing.T) {
	for _, crowd := range []struct{ deaths, calls int }{{maxDeaths, 1}, {0, slotCount - 1}} {
		synctest.Test(t, func(t *testing.T) {
			r, deaths, other := rig(t), 0, call(0)
			other.Part = "other"
			for range crowd.deaths {
				r.learn(diedAt(other))
			}
			time.Sleep(time.Second)
			for number := range uint64(50) {
				running := []*Call{call(number)}
				for range crowd.calls {
					running = append(running, other)
				}
				for ; deaths < 20 && inNode(t, r.Quarantine, running[0]); deaths += 2 {
					r.learn(diedAt(running...), diedAt(running...))
				}
				time.Sleep(time.Minute)
			}
			if deaths > 4 {
				t.Errorf("%+v: %d deaths within an hour", crowd, deaths)
			}
		})
	}
}

// The program's set-up gives up on a port that the node has, and so ends every sandbox after 20 s.
func TestBugASandboxThatEndsByItselfConvicts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, func(crash func()) sandbox.Program {
			time.AfterFunc(20*time.Second, crash)
			return handling(func(app.Input) error { time.Sleep(30 * time.Second); return nil })
		})
		q.learn(diedAt(call(1)))
		inNode(t, q, call(1))
		if time.Sleep(10 * time.Minute); !inNode(t, q, call(2)) {
			t.Error("one kill has barred a sound handler")
		}
	})
}

// madeRows makes its rows anew for each reader, as a disk does.
type madeRows struct{ app.Rows }

func (madeRows) Scan(_, _ string, visit func(app.Row) bool) error {
	visit(app.Row{Name: "a", Value: make([]byte, 2<<20)})
	return nil
}

// Calls of many handlers wait for their inquests, each with a copy of its rows, which no budget counts.
func TestBugQueuedInquestsOutgrowMemory(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	synctest.Test(t, func(t *testing.T) {
		var calls []*Call
		over, handlers := make(chan struct{}), map[string]*app.Handler{}
		defer close(over)
		for i := range uint64(96) {
			c := call(i)
			c.Part, c.Input.Rows = fmt.Sprint(i/8), madeRows{}
			calls, handlers[c.Part] = append(calls, c), &app.Handler{Run: func(app.Input) (app.Output, error) { <-over; return app.Output{}, nil }}
		}
		q := withSandbox(t, func(func()) sandbox.Program {
			return sandbox.Program{Types: app.Registry{"shipment": {Handlers: handlers}}}
		})
		q.learn(diedAt(calls...))
		before := heap()
		for _, c := range calls {
			go inNode(t, q, c)
		}
		if time.Sleep(time.Minute); heap()-before > 64<<20 {
			t.Errorf("they hold %d MiB", (heap()-before)>>20)
		}
	})
}

// The handler was a bystander at two crashes, and was remanded. Days later, a restart puts it on probation.
func TestBugAnOldRemandCountsAsProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rig(t)
		for range 2 {
			d := diedAt(call(1))
			d.Crashed = true
			r.learn(d)
		}
		r.tryAll(t, call(1))
		time.Sleep(48 * time.Hour)
		restarted := newSuspects()
		restarted.learn(r.history().Deaths, time.Now())
		if restarted.holds(call(2).id(), time.Now()) != nil {
			t.Error("a call that fails only in the sandbox is not tried in the node")
		}
	})
}

// The handler hangs in a sandbox, so a probation fails its calls. Two kills long ago earn it none.
func TestBugAnOldRemandFailsCallsAtEachRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rig(t)
		r.learn(diedAt(call(1)), diedAt(call(1)))
		r.tryAll(t, call(1))
		time.Sleep(48 * time.Hour)
		restarted := rig(t)
		if restarted.learn(r.history().Deaths...); !inNode(t, restarted.Quarantine, call(2)) {
			t.Error("a sound call has failed")
		}
	})
}
