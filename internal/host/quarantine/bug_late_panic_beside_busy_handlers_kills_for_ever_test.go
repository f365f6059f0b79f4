package quarantine

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// latePanics is a node with some busy handlers, of which the first leaves a timer that panics.
type latePanics struct {
	handlers int
	delay    time.Duration
	calls    atomic.Uint64
}

func (l *latePanics) program(crash func()) sandbox.Program {
	all := map[string]*app.Handler{}
	for i := range l.handlers {
		all[fmt.Sprint(i)] = &app.Handler{Run: func(app.Input) (app.Output, error) {
			if i == 0 {
				time.AfterFunc(l.delay, crash)
			}
			return app.Output{}, nil
		}}
	}
	return sandbox.Program{Types: app.Registry{"shipment": {Handlers: all}}}
}

func (l *latePanics) call(handler int) *Call {
	c := call(l.calls.Add(1))
	c.Part = fmt.Sprint(handler)
	return c
}

// live runs one process until it dies, or for two minutes. The next inherits nothing but the history.
func (l *latePanics) live(t *testing.T, known []*pb.Death) (_ []*pb.Death, died bool) {
	q := withSandbox(t, l.program)
	q.suspects.begin(time.Now(), true)
	q.learn(known...)
	var (
		dead  = make(chan []*pb.Death, 1)
		die   = sync.OnceFunc(func() { dead <- q.history().Deaths })
		calls sync.WaitGroup
	)
	defer calls.Wait()
	for range 240 {
		for handler := range l.handlers {
			calls.Go(func() {
				if runs := inNode(t, q, l.call(handler)); runs && handler == 0 {
					time.AfterFunc(l.delay, die)
				} else if !runs && handler != 0 {
					t.Errorf("the sound handler %d is held", handler)
				}
			})
		}
		select {
		case known = <-dead:
			q.Close()
			var returned []*Call
			for handler := range l.handlers {
				returned = append(returned, l.call(handler))
			}
			d := diedAt(returned...)
			d.Crashed = true
			return append(known[:len(known):len(known)], d), true
		case <-time.After(510 * time.Millisecond):
		}
	}
	return nil, false
}

func TestBugLatePanicBesideBusyHandlersKillsForEver(t *testing.T) {
	for _, c := range []struct {
		handlers int
		delay    time.Duration
		most     int
	}{{1, 1500 * time.Millisecond, 3}, {2, 1500 * time.Millisecond, 4}, {12, 5 * time.Second, 5}, {2, 15 * time.Second, 9}} {
		synctest.Test(t, func(t *testing.T) {
			node, deaths := &latePanics{handlers: c.handlers, delay: c.delay}, 0
			for known, died := node.live(t, nil); died; known, died = node.live(t, known) {
				if deaths++; deaths > c.most {
					t.Fatalf("a panic after %v, among %d handlers, has killed %d times", c.delay, c.handlers, deaths)
				}
			}
		})
	}
}

// Between the culprit's return and its panic, far more calls return than the recorder has room for.
func TestBugBusyHandlersCrowdALatePanicOutOfTheRecord(t *testing.T) {
	node := &latePanics{handlers: 40}
	c := Config{Program: node.program(func() {}), File: filepath.Join(t.TempDir(), "quarantine")}
	restart := func(report string) *Quarantine {
		c.Env = env.System(slog.New(slog.DiscardHandler))
		c.Env.KeepCrash = func(string) (string, error) { return report, nil }
		return Open(c)
	}
	q := restart("")
	for range 2 {
		_, _ = q.Run(t.Context(), node.call(0))
		for i := range 20 * returnedCount {
			_, _ = q.Run(t.Context(), node.call(1+i%39))
		}
		q = restart("panic: a bug\n\ngoroutine 9 [running]:\nmain.notify()\n\n")
	}
	if q.suspects.judge(node.call(0).id(), time.Now()) == trusted {
		t.Error("after two crashes the handler is still trusted")
	}
}
