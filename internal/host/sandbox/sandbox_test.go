package sandbox

import (
	"context"
	"encoding/gob"
	"errors"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

var hoard [][]byte

var program = Program{Types: app.Registry{"t": {Handlers: map[string]*app.Handler{
	"echo": {Run: func(in app.Input) (app.Output, error) { return app.Output{Reply: in.Body, State: in.State}, nil }},
	"hoard": {Run: func(app.Input) (app.Output, error) {
		for {
			hoard = append(hoard, make([]byte, 1<<20))
			time.Sleep(time.Millisecond)
		}
	}},
	"nap": {Run: func(app.Input) (app.Output, error) {
		time.Sleep(300 * time.Millisecond)
		return app.Output{}, nil
	}},
	"read": {Run: func(in app.Input) (app.Output, error) {
		for range in.Position {
			if err := in.Rows.Scan("", app.AfterKeys, nil); err != nil {
				return app.Output{}, err
			}
		}
		return app.Output{}, nil
	}},
	"leave a goroutine": {Run: leaveAGoroutine},
	"block":             {Run: func(app.Input) (app.Output, error) { select {} }},
}}}}

func TestMain(m *testing.M) {
	if IsChild() {
		if os.Getenv("LARGE_SETUP") != "" {
			hoard = append(hoard, make([]byte, 100<<20))
		}
		if os.Getenv("PORT_TAKEN") != "" {
			time.AfterFunc(100*time.Millisecond, func() { log.Fatal("address already in use") })
		}
		Main(program, rand.New(rand.NewPCG(1, 2)), 64<<20)
	}
	os.Exit(m.Run())
}

func handler(message string) *Call {
	return &Call{Code: Code{Role: Handler, Name: "t", Part: message}, Input: app.Input{Body: []byte(`{"code":"arrived"}`), State: app.State{Version: 1, Data: make([]byte, 200)}}}
}

func TestRunawayAllocationIsACrash(t *testing.T) {
	pool := NewPool(Self)
	defer pool.Close()
	if err := pool.Run(t.Context(), handler("hoard"), time.Minute); !Is(err, Crashed) || !strings.Contains(err.Error(), "out of memory") {
		t.Errorf("got %v", err)
	}
	if err := pool.Run(t.Context(), handler("echo"), time.Minute); err != nil {
		t.Errorf("the next call got %v", err)
	}
}

func TestWhatTheProgramLoadsAtItsStartIsNoCallsFault(t *testing.T) {
	t.Setenv("LARGE_SETUP", "1")
	pool := NewPool(Self)
	defer pool.Close()
	if err := pool.Run(t.Context(), handler("nap"), time.Minute); err != nil {
		t.Error(err)
	}
}

// A program that serves its own metrics in the background finds the port taken by the node.
func TestAChildThatEndsByItselfConvictsNoCall(t *testing.T) {
	t.Setenv("PORT_TAKEN", "1")
	pool := NewPool(Self)
	defer pool.Close()
	if err := pool.Run(t.Context(), handler("block"), time.Minute); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "in use") {
		t.Errorf("got %v", err)
	}
}

func TestAChildIsKilledWhenItsCallOverruns(t *testing.T) {
	pool := NewPool(Self)
	s, err := pool.join()
	if err != nil {
		t.Fatal(err)
	}
	pool.leave(s, false)
	if err := pool.Run(t.Context(), handler("block"), time.Millisecond); !Is(err, Overran) {
		t.Errorf("got %v", err)
	}
	<-s.ended
}

// dying is a child that Go has frozen, to print the report of a crash.
type dying struct{ net.Conn }

func (d dying) Kill()        { d.Close() }
func (dying) Wait() *Failure { return Crash("exit status 2", "fatal error: stack overflow") }

// On a busy machine, the report of a stack overflow takes longer than a turn may.
func TestCallsInAChildThatIsSlowToDieHaveNotOverrun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var launches atomic.Int32
		pool := NewPool(func() (Process, error) {
			near, far := net.Pipe()
			if launches.Add(1) > 1 {
				go Serve(far, program, nil)
			} else {
				go func() { _ = gob.NewEncoder(far).Encode(new(response)) }()
				time.AfterFunc(5*time.Second, func() { far.Close() })
			}
			return dying{near}, nil
		})
		defer pool.Close()
		if err := pool.Run(t.Context(), handler("echo"), time.Second); err != nil {
			t.Error(err)
		}
		time.Sleep(5 * time.Second)
	})
}

// distantRows is empty, and takes a millisecond to say so.
type distantRows struct{ app.Rows }

func (distantRows) Scan(_, _ string, _ func(app.Row) bool) error {
	time.Sleep(time.Millisecond)
	return nil
}

// pipeProcess is a child on goroutines of this process.
type pipeProcess struct{ net.Conn }

func (p pipeProcess) Kill()        { p.Close() }
func (pipeProcess) Wait() *Failure { return Crash("signal: killed", "") }

// Waits for rows earn a call time, but its actor must not be held for long. A call that needs
// still more is told apart, so that the node can try it.
func TestWaitingForRowsEarnsHalfAsMuchTimeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(func() (Process, error) {
			near, far := net.Pipe()
			go Serve(far, program, nil)
			return pipeProcess{near}, nil
		})
		defer pool.Close()
		call := handler("read")
		call.Input.Rows, call.Input.Position = distantRows{}, 1400
		if err := pool.Run(t.Context(), call, time.Second); err != nil {
			t.Errorf("rows that take 1.4 s: %v", err)
		}
		call.Input.Position = 1 << 60
		began := time.Now()
		err := pool.Run(t.Context(), call, time.Second)
		if took := time.Since(began); !Is(err, Overran) || !err.(*Failure).Starved || took > 1510*time.Millisecond {
			t.Errorf("rows without end, after %v: %v", took, err)
		}
	})
}

// A field that is added to app.Input must be added to begin, or the sandbox would lose it.
// Rows, Renew and Rand travel in other ways, and MayEncode and BodyRead guard the node, not the child.
func TestAllOfAnInputTravels(t *testing.T) {
	for f := range reflect.TypeFor[app.Input]().Fields() {
		if _, ok := reflect.TypeFor[begin]().FieldByName(f.Name); !ok && f.Name != "Rows" && f.Name != "Renew" && f.Name != "Rand" && f.Name != "MayEncode" && f.Name != "BodyRead" &&
			f.Name != "Step" { // which only a worker's handlers have, and those are never rehearsed
			t.Errorf("begin lacks %s", f.Name)
		}
	}
}

func TestOnlyTheReportOfACrashIsKeptFromTheLog(t *testing.T) {
	var log strings.Builder
	last := relay(strings.NewReader("hello\npanic: secret\n"+strings.Repeat("goroutine\n", 10_000)), &log)
	f := Crash("exit status 2", last)
	if log.String() != "hello\n" || len(last) != maxLastWords || !strings.Contains(f.Text, "secret") || strings.Contains(f.ForLog, "secret") {
		t.Errorf("logged %q and kept %d bytes: %q, %q", &log, len(last), f.Text, f.ForLog)
	}
}

func BenchmarkSharedChild(b *testing.B) {
	pool := NewPool(Self)
	defer pool.Close()
	b.SetParallelism(16)
	b.RunParallel(func(pb *testing.PB) {
		for call := handler("echo"); pb.Next(); {
			if err := pool.Run(context.Background(), call, time.Minute); err != nil {
				b.Error(err)
			}
		}
	})
}
