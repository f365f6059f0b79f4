package quarantine

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// rigged is a quarantine whose children can be counted, and killed from outside.
type rigged struct {
	*Quarantine
	over chan struct{} // closed as the test ends

	mu       sync.Mutex
	children []*riggedChild
}

type riggedChild struct {
	net.Conn
	crashed, ended atomic.Bool
}

func (c *riggedChild) Kill() {
	c.ended.Store(true)
	c.Close()
}

func (c *riggedChild) Wait() *sandbox.Failure {
	if c.crashed.Load() {
		return sandbox.Crash("exit status 2", "")
	}
	return sandbox.Crash("signal: killed", "")
}

// rig has calls do what their bodies say. Those with none wait for ever.
func rig(t *testing.T) *rigged {
	r := &rigged{over: make(chan struct{})}
	r.Quarantine = Open(Config{Env: env.System(slog.New(slog.DiscardHandler)), Program: program, Launch: func() (sandbox.Process, error) {
		near, far := net.Pipe()
		c := &riggedChild{Conn: near}
		run := func(in app.Input) error {
			switch string(in.Body) {
			case "":
				<-r.over
				return nil
			case "slow":
				time.Sleep(5 * time.Second)
				return nil
			}
			time.Sleep(30 * time.Second)
			if string(in.Body) == "reads" {
				if value, err := in.Rows.Get("z"); value == nil && err == nil {
					return nil
				}
			}
			if !c.ended.Load() {
				c.crashed.Store(string(in.Body) != "gets killed")
				far.Close()
			}
			return nil
		}
		p := handling(run)
		p.Services = app.Services{"bank": {Timeout: time.Second, Try: func(context.Context, string, []byte) (app.Result, error) {
			return app.Result{}, run(app.Input{})
		}}}
		go sandbox.Serve(far, p, nil)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.children = append(r.children, c)
		return c, nil
	}})
	t.Cleanup(func() {
		r.Close()
		if synctest.Wait(); len(r.running()) > 0 {
			t.Errorf("%d children have outlived the quarantine", len(r.running()))
		}
		close(r.over)
		time.Sleep(time.Minute)
	})
	return r
}

func (r *rigged) running() (children []*riggedChild) {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.children {
		if !c.ended.Load() {
			children = append(children, c)
		}
	}
	return children
}

func (r *rigged) proven(c *Call) bool {
	r.Quarantine.mu.Lock()
	defer r.Quarantine.mu.Unlock()
	return r.suspects.proven(c.id().code, time.Now())
}

// tryAll has some calls tried at once, in order.
func (r *rigged) tryAll(t *testing.T, calls ...*Call) {
	var all sync.WaitGroup
	for _, c := range calls {
		all.Go(func() { inNode(t, r.Quarantine, c) })
		time.Sleep(time.Millisecond)
	}
	all.Wait()
}

func callThat(number uint64, does string) *Call {
	c := call(number)
	c.Input.Body = []byte(does)
	return c
}

func TestAnInquestFindsTheCulpritAmongBystanders(t *testing.T) {
	for _, how := range []string{"crashes", "gets killed"} {
		synctest.Test(t, func(t *testing.T) {
			r, culprit := rig(t), callThat(100, how)
			var calls []*Call
			for number := range uint64(20) {
				waits := call(number)
				waits.Part = "other"
				calls = append(calls, waits)
			}
			calls = append(calls, callThat(1, "slow"), callThat(2, "slow"), culprit)
			r.learn(diedAt(calls...))
			r.tryAll(t, calls...)
			for range 7 * 60 {
				if time.Sleep(time.Second); len(r.running()) > 2 { // one is idle
					t.Fatalf("%d children run at once", len(r.running()))
				}
			}
			if !r.proven(culprit) || r.proven(calls[0]) || len(r.running()) > 0 {
				t.Errorf("a call that %s: proven is %v, and %v for the other code; %d children run", how, r.proven(culprit), r.proven(calls[0]), len(r.running()))
			}
		})
	}
}

func TestACallHasOneInquestForADeath(t *testing.T) {
	for _, c := range []struct {
		*Call
		inquests int
	}{{call(1), 1}, {callThat(1, "slow"), 1}} {
		synctest.Test(t, func(t *testing.T) {
			r := rig(t)
			r.learn(diedAt(c.Call))
			const tries = 10
			for range tries {
				r.tryAll(t, c.Call)
				time.Sleep(time.Minute)
			}
			if len(r.running()) > 0 || len(r.children) != tries+c.inquests || r.proven(c.Call) {
				t.Errorf("%v: %d children in all, of which %d run, and proven is %v", c.Code, len(r.children), len(r.running()), r.proven(c.Call))
			}
		})
	}
}

func TestKillsOfAnInquestProveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rig(t)
		r.learn(diedAt(call(1)))
		r.tryAll(t, call(1))
		for range 20 {
			time.Sleep(7 * time.Second)
			for _, c := range r.running() {
				c.Kill()
			}
		}
		if time.Sleep(time.Minute); r.proven(call(1)) || len(r.running()) == 0 {
			t.Errorf("proven is %v, and %d children run", r.proven(call(1)), len(r.running()))
		}
	})
}

// movingRows may be read only while their actor waits.
type movingRows struct {
	app.Rows
	t     *testing.T
	rows  []app.Row
	moved atomic.Bool
}

func (m *movingRows) Scan(from, to string, visit func(app.Row) bool) error {
	if m.moved.Load() {
		m.t.Error("rows are read after the call has failed")
	}
	for _, r := range m.rows {
		if from <= r.Name && r.Name < to && !visit(r) {
			break
		}
	}
	return nil
}

// The call crashes if it finds the row "z", or cannot read it.
func TestAnInquestHasACopyOfTheRows(t *testing.T) {
	z, large := app.Row{Name: "z", Value: []byte("1")}, app.Row{Name: "a", Value: make([]byte, 2<<20)}
	for name, c := range map[string]struct {
		rows   []app.Row
		proven bool
	}{"with it": {[]app.Row{z}, true}, "without it": {nil, false}, "too many to copy": {[]app.Row{large}, false}} {
		synctest.Test(t, func(t *testing.T) {
			r, culprit, rows := rig(t), callThat(1, "reads"), &movingRows{t: t, rows: c.rows}
			culprit.Input.Rows = rows
			r.learn(diedAt(culprit))
			r.tryAll(t, culprit)
			rows.moved.Store(true)
			if time.Sleep(inquestTime); r.proven(culprit) != c.proven {
				t.Errorf("%s: proven is %v", name, !c.proven)
			}
		})
	}
}

func TestARemandReachesPeersAndLapsesThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, peer := rig(t), rig(t)
		r.learn(diedAt(call(1)), diedAt(call(1)))
		r.tryAll(t, call(1))
		select {
		case <-r.Proved():
		default:
			t.Error("peers are not to be warned")
		}
		peer.merge(codec.Encode(r.history()))
		peer.tryAll(t, call(2))
		if time.Sleep(inquestTime - 20*time.Second); inNode(t, peer.Quarantine, call(3)) {
			t.Error("it is back in a node while its inquest lasts")
		}
		time.Sleep(20 * time.Second)
		if peer.tryAll(t, call(1)); !inNode(t, peer.Quarantine, call(4)) {
			t.Error("it is not back after that")
		}
	})
}

// The handler hangs in a sandbox, and only in a node goes on to get that killed. Each message has two hosts before either has restarted.
func TestWhatKillsOnlyANodeIsContainedTheSecondTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, deaths := rig(t), 0
		for number := range uint64(50) {
			for c := call(number); inNode(t, r.Quarantine, c); deaths += 2 {
				r.learn(diedAt(c), diedAt(c))
			}
			time.Sleep(time.Minute)
		}
		if deaths != 4 {
			t.Errorf("%d deaths within an hour", deaths)
		}
	})
}
