package goworker

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/test/must"
)

var hoard [][]byte

var program = invoke.Program{Types: app.Registry{"t": {Handlers: map[string]*app.Handler{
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
	"stray": {Run: func(app.Input) (app.Output, error) {
		_, _ = os.Stderr.WriteString("panic: recovered\nchecking... ")
		go panic("a card")
		select {}
	}},
	"quit": {Run: func(app.Input) (app.Output, error) {
		log.Fatal("for operators")
		return app.Output{}, nil
	}},
	"block": {Run: func(app.Input) (app.Output, error) { select {} }},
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

func handler(message string) *invoke.Call {
	return &invoke.Call{Code: invoke.Code{Role: invoke.Handler, Name: "t", Part: message}, Input: app.Input{Body: []byte(`{"code":"arrived"}`), State: app.State{Version: 1, Data: make([]byte, 200)}}}
}

func TestRunawayAllocationIsACrash(t *testing.T) {
	pool := NewPool(Self(nil))
	defer pool.Close()
	if _, err := pool.Run(t.Context(), handler("hoard"), time.Minute); !invoke.Is(err, invoke.Crashed) || !strings.Contains(err.Error(), "out of memory") {
		t.Errorf("got %v", err)
	}
	if _, err := pool.Run(t.Context(), handler("echo"), time.Minute); err != nil {
		t.Errorf("the next call got %v", err)
	}
}

func TestWhatTheProgramLoadsAtItsStartIsNoCallsFault(t *testing.T) {
	t.Setenv("LARGE_SETUP", "1")
	pool := NewPool(Self(nil))
	defer pool.Close()
	if _, err := pool.Run(t.Context(), handler("nap"), time.Minute); err != nil {
		t.Error(err)
	}
}

// A program that serves its own metrics in the background finds the port taken by the node.
func TestAChildThatEndsByItselfConvictsNoCall(t *testing.T) {
	t.Setenv("PORT_TAKEN", "1")
	pool := NewPool(Self(nil))
	defer pool.Close()
	if _, err := pool.Run(t.Context(), handler("block"), time.Minute); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "exit status 1") ||
		strings.Contains(err.Error(), "in use") {
		t.Errorf("got %v", err)
	}
}

func TestAChildIsKilledWhenItsCallOverruns(t *testing.T) {
	pool := NewPool(Self(nil))
	s, err := pool.join()
	if err != nil {
		t.Fatal(err)
	}
	pool.leave(s, false)
	if _, err := pool.Run(t.Context(), handler("block"), time.Millisecond); !invoke.Is(err, invoke.Overran) {
		t.Errorf("got %v", err)
	}
	<-s.ended
}

// dying is a child that Go has frozen, to print the report of a crash.
type dying struct{ net.Conn }

func (d dying) Kill()               { d.Close() }
func (dying) Wait() *invoke.Failure { return Crash("exit status 2", "fatal error: stack overflow") }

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
		if _, err := pool.Run(t.Context(), handler("echo"), time.Second); err != nil {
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

func (p pipeProcess) Kill()               { p.Close() }
func (pipeProcess) Wait() *invoke.Failure { return Crash("signal: killed", "") }

// Waits for rows earn a call time, but its actor must not be held for long.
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
		if _, err := pool.Run(t.Context(), call, time.Second); err != nil {
			t.Errorf("rows that take 1.4 s: %v", err)
		}
		call.Input.Position = 1 << 60
		began := time.Now()
		_, err := pool.Run(t.Context(), call, time.Second)
		if took := time.Since(began); !invoke.Is(err, invoke.Overran) || took > 1510*time.Millisecond {
			t.Errorf("rows without end, after %v: %v", took, err)
		}
	})
}

func TestACallCanRenewItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(inMemory(func(func()) invoke.Program {
			return handling(func(in app.Input) (_ app.Output, err error) {
				for i := 0; i < 10 && err == nil; i++ {
					time.Sleep(900 * time.Millisecond)
					err = in.Renew()
				}
				return app.Output{}, err
			})
		}))
		defer pool.Close()
		call := handler("do")
		call.Input.Rows = new(app.Overlay)
		if _, err := pool.Run(t.Context(), call, time.Second); err != nil {
			t.Error(err)
		}
	})
}

// A field that is added to app.Input must be added to begin, or a worker would lose it.
// Rows, Renew and Rand travel in other ways, and MayEncode and BodyRead guard the node, not the child.
func TestAllOfAnInputTravels(t *testing.T) {
	for f := range reflect.TypeFor[app.Input]().Fields() {
		if _, ok := reflect.TypeFor[begin]().FieldByName(f.Name); !ok && f.Name != "Rows" && f.Name != "Renew" && f.Name != "Rand" && f.Name != "MayEncode" && f.Name != "BodyRead" &&
			f.Name != "Read" && // a worker decodes Body itself
			f.Name != "Step" { // which only Python's handlers have
			t.Errorf("begin lacks %s", f.Name)
		}
	}
}

// fill gives every part of a value something other than zero.
func fill(t *testing.T, v reflect.Value) {
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Date(2030, 1, 2, 3, 4, 5, 6, time.UTC)))
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(t, v.Field(i))
		}
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(t, v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fallthrough
	case v.Kind() == reflect.Array:
		fill(t, v.Index(0))
	case v.Kind() == reflect.String:
		v.SetString("\xff")
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(7)
	case v.CanUint():
		v.SetUint(7)
	default:
		t.Fatalf("a %v cannot travel", v.Type())
	}
}

// Gob passes over some fields in silence, and does not tell an empty slice from nil.
func TestAllOfAnOutputTravels(t *testing.T) {
	var want app.Output
	fill(t, reflect.ValueOf(&want).Elem())
	want.Index.Entries = append(want.Index.Entries, app.IndexEntry{Index: 1, Value: app.IndexValue{}})
	want.Rows = append(want.Rows, &app.Row{Name: "deleted"})
	for _, refusal := range []error{nil, &app.Refusal{}} {
		pool := NewPool(inMemory(func(func()) invoke.Program {
			return handling(func(app.Input) (app.Output, error) { return want, refusal })
		}))
		got, err := pool.Run(t.Context(), handler("do"), time.Minute)
		if pool.Close(); !reflect.DeepEqual(got.Output, want) || !reflect.DeepEqual(err, refusal) {
			t.Errorf("got %+v, %v\nwant %+v, %v", got.Output, err, want, refusal)
		}
	}
}

func handling(run func(app.Input) (app.Output, error)) invoke.Program {
	return invoke.Program{Types: app.Registry{"t": {Handlers: map[string]*app.Handler{"do": {Run: run}}}}}
}

// inMemory launches workers whose program can have them killed.
func inMemory(program func(kill func()) invoke.Program) Launch {
	return func() (Process, error) {
		near, far := net.Pipe()
		go Serve(far, program(func() { far.Close() }), nil)
		return pipeProcess{near}, nil
	}
}

// The kernel kills the worker of a call that eats memory, every time, and no other. Anybody may kill a few.
func TestACallHasCrashedOnlyIfItsWorkerIsAlwaysKilled(t *testing.T) {
	for kills, crashed := range map[int32]bool{2: false, 5: false, 1000: true} {
		synctest.Test(t, func(t *testing.T) {
			var runs atomic.Int32
			pool := NewPool(inMemory(func(kill func()) invoke.Program {
				return handling(func(app.Input) (app.Output, error) {
					if runs.Add(1) <= kills {
						kill()
					}
					return app.Output{}, nil
				})
			}))
			defer pool.Close()
			pool.Crashed = func() { t.Error("a kill was taken for a crash") }
			_, err := pool.Run(t.Context(), handler("do"), 2*time.Second)
			if invoke.Is(err, invoke.Crashed) != crashed || !crashed && err != nil || runs.Load() > 6 {
				t.Errorf("after %d runs: %v", runs.Load(), err)
			}
		})
	}
}

// Somebody kills all of a node's workers, again and again for a minute.
func TestKillsOfAllWorkersCostASoundCallOnlyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		pool := NewPool(inMemory(func(kill func()) invoke.Program {
			if age, every := time.Since(began), 1199*time.Millisecond; age < time.Minute {
				time.AfterFunc(every-age%every, kill)
			}
			return handling(func(app.Input) (app.Output, error) {
				time.Sleep(1500 * time.Millisecond)
				return app.Output{}, nil
			})
		}))
		defer time.Sleep(time.Minute)
		defer pool.Close()
		if _, err := pool.Run(t.Context(), handler("do"), 4*time.Second); err != nil {
			t.Errorf("a sound call has failed: %v", err)
		}
	})
}

// providing has a pool whose one service is given what ends its worker.
func providing(try func(ctx context.Context, key string, crash func()) error) *Pool {
	return NewPool(func() (Process, error) {
		near, far := net.Pipe()
		go Serve(far, invoke.Program{Services: app.Services{"bank": {
			Timeout: time.Minute,
			Try: func(ctx context.Context, key string, _ []byte) (app.Result, error) {
				return app.Result{Ending: app.Replied}, try(ctx, key, func() { far.Close() })
			},
		}}}, nil)
		return dying{near}, nil
	})
}

func attemptAt(key string) *invoke.Call {
	return &invoke.Call{Code: invoke.Code{Role: invoke.Provider, Name: "bank"}, Key: key}
}

// A request that has left must count as an attempt, toward the service's rate and the call's limit.
func TestAnAttemptReachesItsServiceOnceAndOnlyTheCulpritCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests, attempts atomic.Int32
		pool := providing(func(_ context.Context, key string, crash func()) error {
			requests.Add(1)
			if time.Sleep(time.Second); key == "0" {
				crash()
			}
			time.Sleep(time.Second)
			return nil
		})
		var calls sync.WaitGroup
		for i := range 20 {
			calls.Go(func() {
				var err error = errInterrupted
				for ; err == errInterrupted; attempts.Add(1) {
					_, err = pool.Run(t.Context(), attemptAt(fmt.Sprint(i)), time.Minute)
				}
				if invoke.Is(err, invoke.Crashed) != (i == 0) || i != 0 && err != nil {
					t.Errorf("call %d: %v", i, err)
				}
			})
		}
		if calls.Wait(); requests.Load() != attempts.Load() {
			t.Errorf("%d requests in %d attempts", requests.Load(), attempts.Load())
		}
		pool.Close()
		time.Sleep(time.Minute)
	})
}

// The kernel kills the worker of call 0 at each attempt. Only the first round may have a search.
func TestAnAttemptThatIsKilledAloneCounts(t *testing.T) {
	for _, others := range []int{0, 1, 20} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool(inMemory(func(kill func()) invoke.Program {
				try := func(_ context.Context, key string, _ []byte) (app.Result, error) {
					if time.Sleep(time.Second); key == "0" {
						kill()
					}
					time.Sleep(time.Second)
					return app.Result{Ending: app.Replied}, nil
				}
				return invoke.Program{Services: app.Services{"bank": {Timeout: time.Minute, Try: try}}}
			}))
			for round := range 3 {
				var calls sync.WaitGroup
				for i := range 1 + others {
					calls.Go(func() {
						_, err := pool.Run(t.Context(), attemptAt(fmt.Sprint(i)), time.Minute)
						for n := 0; n < 10 && others > 0 && round == 0 && err == errInterrupted; n++ {
							_, err = pool.Run(t.Context(), attemptAt(fmt.Sprint(i)), time.Minute)
						}
						if i == 0 && !invoke.Is(err, invoke.Failed) || i != 0 && err != nil {
							t.Errorf("with %d others, in round %d, call %d: %v", others, round, i, err)
						}
					})
				}
				calls.Wait()
			}
			pool.Close()
			time.Sleep(time.Minute)
		})
	}
}

func TestAnAttemptCountsInAWorkerThatEndsByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(func() (Process, error) {
			near, far := net.Pipe()
			time.AfterFunc(settleTime/2, func() { far.Close() })
			try := func(context.Context, string, []byte) (app.Result, error) {
				time.Sleep(settleTime)
				return app.Result{Ending: app.Replied}, nil
			}
			go Serve(far, invoke.Program{Services: app.Services{"bank": {Timeout: time.Minute, Try: try}}}, nil)
			return dying{near}, nil
		})
		for _, want := range []error{errInterrupted, errLostWorker} { // in the shared worker, and in its own
			if _, err := pool.Run(t.Context(), attemptAt("k"), time.Minute); err != want {
				t.Errorf("got %v, want %v", err, want)
			}
		}
		pool.Close()
		time.Sleep(time.Minute)
	})
}

func TestAProviderInAWorkerHasItsCallersContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := providing(func(ctx context.Context, _ string, _ func()) error {
			<-ctx.Done()
			deadline, _ := ctx.Deadline()
			return fmt.Errorf("%v early", time.Until(deadline))
		})
		defer pool.Close()
		for _, c := range []struct {
			deadline, cancel time.Duration
			want             string
		}{{time.Hour, time.Hour, "0s early"}, {time.Second, time.Hour, "0s early"}, {9 * time.Second, time.Second, "8s early"}} {
			ctx, cancel := context.WithTimeout(t.Context(), c.deadline)
			stop, began := time.AfterFunc(c.cancel, cancel), time.Now()
			_, err := pool.Run(ctx, attemptAt("k"), time.Hour)
			if stop.Stop(); err == nil || err.Error() != c.want || time.Since(began) != min(c.deadline, c.cancel, time.Minute) {
				t.Errorf("%+v: after %v, %v", c, time.Since(began), err)
			}
			cancel()
		}
	})
}

func TestOnlyTheReportOfACrashIsKeptFromTheLog(t *testing.T) {
	stacks := "\n\ngoroutine 1 [running]:\n" + strings.Repeat("main.f(secret)\n", 10_000)
	for _, before := range []string{"", "hello\n", "hello... ", strings.Repeat("x", 4093), strings.Repeat("x", 9000)} {
		for _, cause := range []string{"panic: secret", "SIGABRT: abort\nPC=0x1", "fatal error: deadlock", "runtime: out of memory"} {
			var log strings.Builder
			report := withholdReport(strings.NewReader(before+cause+stacks), &log)
			f := Crash("exit status 2", report)
			if strings.TrimSpace(log.String()) != strings.TrimSpace(before) || report != (cause + stacks)[:maxLastWords] ||
				strings.Contains(f.Text, "secret") != strings.Contains(cause, "secret") || strings.Contains(f.ForLog, "secret") {
				t.Errorf("%.20q, %q: logged %.40q and kept %d bytes: %q, %q", before, cause, &log, len(report), f.Text, f.ForLog)
			}
		}
	}
}

func TestAChildsLogAndItsCrashesStayApart(t *testing.T) {
	file, was := must.Get(os.Create(filepath.Join(t.TempDir(), "log"))), os.Stderr
	os.Stderr = file
	defer func() { os.Stderr = was }()
	for message, parked := range map[string]string{"stray": "panic: a card", "quit": "for operators"} {
		pool := NewPool(Self(nil))
		_, err := pool.Run(t.Context(), handler(message), time.Minute)
		pool.Close()
		if f, ok := err.(*invoke.Failure); !ok || !strings.Contains(f.Stack, parked) || strings.Contains(f.Text, "operators") {
			t.Errorf("%s: got %#v", message, err)
		}
	}
	logged := string(must.Get(os.ReadFile(file.Name())))
	if strings.Contains(logged, "a card") || !strings.Contains(logged, "panic: recovered\nchecking") || !strings.Contains(logged, "operators") {
		t.Errorf("the log has %q", logged)
	}
}

func BenchmarkSharedChild(b *testing.B) {
	pool := NewPool(Self(nil))
	defer pool.Close()
	b.SetParallelism(16)
	b.RunParallel(func(pb *testing.PB) {
		for call := handler("echo"); pb.Next(); {
			if _, err := pool.Run(context.Background(), call, time.Minute); err != nil {
				b.Error(err)
			}
		}
	})
}

func TestCallsWaitOnlyOnceForASetUpThatNeverEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mended atomic.Bool
		p := NewPool(func() (Process, error) {
			near, far := net.Pipe()
			if mended.Load() {
				go Serve(far, invoke.Program{}, nil)
			}
			return neverCrashing{near}, nil
		})
		defer p.Close()
		var waited time.Duration
		run := func() error {
			time.Sleep(time.Second)
			began := time.Now()
			_, err := p.Run(t.Context(), new(invoke.Call), time.Second)
			waited += time.Since(began)
			return err
		}
		for range 200 {
			if err := run(); !errors.Is(err, ErrUnavailable) || waited > startTimeout {
				t.Fatalf("%v, and calls have waited %v", err, waited)
			}
		}
		mended.Store(true)
		time.Sleep(startTimeout + startPause)
		if first, second := run(), run(); second != nil {
			t.Errorf("no call has reached a worker once that could start: %v, and then %v", first, second)
		}
	})
}

type neverCrashing struct{ net.Conn }

func (p neverCrashing) Kill()               { p.Close() }
func (neverCrashing) Wait() *invoke.Failure { return Crash("signal: killed", "") }

// cramped is a worker that can only run out of memory.
type cramped struct{ neverCrashing }

func (cramped) Wait() *invoke.Failure { return Crash("exit status 2", overLimit+" 64 MiB\n") }

// A worker takes 2 s to start, and has memory for four calls at once. Calls come 20 a second, and take 20 ms.
func TestCallsThatWaitForAWorkerDoNotPassItsMemoryTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var crashes atomic.Int32
		p := NewPool(func() (Process, error) {
			near, far := net.Pipe()
			var running atomic.Int32
			render := &app.Handler{Run: func(app.Input) (app.Output, error) {
				defer running.Add(-1)
				if running.Add(1) > 4 {
					far.Close()
				}
				time.Sleep(20 * time.Millisecond)
				return app.Output{}, nil
			}}
			types := app.Registry{"t": {Handlers: map[string]*app.Handler{"render": render}}}
			time.AfterFunc(2*time.Second, func() { Serve(far, invoke.Program{Types: types}, nil) })
			return cramped{neverCrashing{near}}, nil
		})
		p.Crashed = func() { crashes.Add(1) }
		var calls sync.WaitGroup
		for range 1200 {
			calls.Go(func() {
				call := &invoke.Call{Code: invoke.Code{Role: invoke.Handler, Name: "t", Part: "render"}}
				if _, err := p.Run(t.Context(), call, 10*time.Second); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		calls.Wait()
		p.Close()
		if time.Sleep(time.Minute); crashes.Load() > 0 {
			t.Errorf("sound calls have crashed %d workers", crashes.Load())
		}
	})
}

func TestSoundCodeDoesNotWaitForTheSearchAmongFatalCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const setup = time.Second
		p := NewPool(func() (Process, error) {
			near, far := net.Pipe()
			types := app.Registry{"t": {Handlers: map[string]*app.Handler{
				"nap": program.Types["t"].Handlers["nap"],
				"quit": {Run: func(app.Input) (app.Output, error) {
					far.Close()
					return app.Output{}, nil
				}},
			}}}
			time.AfterFunc(setup, func() { Serve(far, invoke.Program{Types: types}, nil) })
			return dying{near}, nil
		})
		var calls sync.WaitGroup
		for range 200 {
			calls.Go(func() {
				if _, err := p.Run(t.Context(), handler("quit"), time.Minute); !invoke.Is(err, invoke.Crashed) {
					t.Errorf("a fatal call got %v", err)
				}
			})
			calls.Go(func() {
				began := time.Now()
				if _, err := p.Run(t.Context(), handler("nap"), time.Minute); err != nil || time.Since(began) > 6*setup {
					t.Errorf("a sound call got %v after %v", err, time.Since(began))
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		calls.Wait()
		p.Close()
		time.Sleep(time.Minute)
	})
}
