package quarantine

import (
	"log/slog"
	"net"
	"path/filepath"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

func harmless(func()) sandbox.Program { return handling(func(app.Input) error { return nil }) }

// crashedIn is a death, just now, that Go has reported on the first call's stack.
func crashedIn(calls ...*Call) *pb.Death {
	d := diedAt(append([]*Call{calls[0], calls[0]}, calls...)...)
	d.Crashed = true
	return d
}

// The program takes 19.5 s to start, so that it gets ready between two calls. Its busy handler was running at two kills.
func TestBugSlowSetupStallsAHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := Open(Config{Env: env.System(slog.New(slog.DiscardHandler)), Program: program, Launch: func() (sandbox.Process, error) {
			near, far := net.Pipe()
			time.AfterFunc(19500*time.Millisecond, func() { sandbox.Serve(far, program, nil) })
			return piped{near}, nil
		}})
		defer q.Close()
		q.learn(diedAt(call(1)), diedAt(call(2)))
		rehearsed := 0
		for number := range uint64(40) {
			began := time.Now()
			if !unrehearsed(t, q, call(number+3)) {
				rehearsed++
			}
			if waited := time.Since(began); waited > 2*time.Second {
				t.Fatalf("call %d waited for %v", number, waited)
			}
			time.Sleep(time.Second)
		}
		if rehearsed != 11 { // from 20 s to 30 s
			t.Errorf("its probation lasted for %d calls, a second apart", rehearsed)
		}
	})
}

func TestGosReportNamesTheCallThatCrashed(t *testing.T) {
	var report string
	c := Config{Env: env.System(slog.New(slog.DiscardHandler)), File: filepath.Join(t.TempDir(), "quarantine")}
	c.Program = handling(func(app.Input) error {
		report = "fatal error: stack overflow\n\n" + string(debug.Stack())
		return nil
	})
	q := Open(c)
	_, _ = q.Run(t.Context(), call(2))
	for number := range uint64(3) {
		q.recorder.enter(call(number + 1).id())
	}
	c.Env = env.System(c.Env.Log)
	c.Env.KeepCrash = func(string) (string, error) { return report, nil }
	if id, _ := culprit(Open(c).history().Deaths[0]); id != call(2).id() {
		t.Errorf("%x is blamed, and not %x, for:\n%s", id, call(2).id(), report)
	}
}

// The handler refuses in a sandbox, for lack of data, and overflows its stack in a node.
func TestACallThatCrashesOnlyNodesIsHeldUntilADeploy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, harmless)
		q.learn(crashedIn(call(1), call(2)))
		for range 2 {
			if err := q.Vet(t.Context(), call(1), time.Second); !sandbox.Is(err, sandbox.Crashed) || !inNode(t, q, call(2)) {
				t.Errorf("the culprit got %v, and the call beside it must run", err)
			}
			time.Sleep(1000 * time.Hour)
		}
		deployed := withSandbox(t, harmless)
		if deployed.learn(q.history().Deaths...); !inNode(t, deployed, call(1)) {
			t.Error("it is still held after a deploy")
		}
	})
}

func TestCodeThatCrashesOnlyNodesIsHeldForLongerEachTime(t *testing.T) {
	for every, most := range map[time.Duration]uint64{10 * time.Minute: 9, 24 * time.Hour: 30} {
		synctest.Test(t, func(t *testing.T) {
			q, deaths := withSandbox(t, harmless), uint64(0)
			for number := range uint64(30 * 24 * time.Hour / every) {
				if inNode(t, q, call(number)) {
					q.learn(crashedIn(call(number)))
					deaths++
				}
				time.Sleep(every)
			}
			// A handler that crashes once a day does less harm than its hold would.
			if deaths > most || every > recently && deaths < most {
				t.Errorf("with a deadly message every %v, %d deaths in a month", every, deaths)
			}
		})
	}
}

// Each death is that of a kill, or of os.Exit in a node alone. Nothing tells them apart.
func TestACallThatDiesAfterItsRehearsalsIsHeldForLongerEachTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, harmless)
		q.learn(diedAt(call(1)), diedAt(call(1)))
		for _, term := range []time.Duration{10 * time.Second, 80 * time.Second, 640 * time.Second, 640 * time.Second} {
			q.learn(diedAt(call(1)))
			time.Sleep(term - time.Second)
			if err := q.Vet(t.Context(), call(1), time.Second); !sandbox.Is(err, sandbox.Held) {
				t.Errorf("before %v: %v", term, err)
			}
			if time.Sleep(time.Second); !inNode(t, q, call(1)) {
				t.Errorf("it did not run after %v", term)
			}
		}
	})
}

// The program's set-up gives up on a port after 5 s, and so ends every sandbox. That is no handler's stray crash.
func TestASandboxThatEndsByItselfHoldsNoCodeForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, func(crash func()) sandbox.Program {
			time.AfterFunc(5*time.Second, crash)
			return harmless(nil)
		})
		q.learn(diedAt(call(1)), diedAt(call(2)))
		for number := range uint64(100) {
			if !inNode(t, q, call(number+3)) && number > 15 {
				t.Fatalf("call %d is held", number)
			}
			time.Sleep(900 * time.Millisecond)
		}
	})
}

// A goroutine crashes long after its call, in a sandbox that sound code shares.
func TestAStrayCrashHoldsNoBystander(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, func(crash func()) sandbox.Program {
			return handling(func(in app.Input) error {
				if in.Body == nil {
					time.AfterFunc(5*time.Second, crash)
				}
				return nil
			})
		})
		sound := func(number uint64) *Call {
			c := callThat(number, "sound")
			c.Part = "other"
			return c
		}
		q.learn(diedAt(call(1), sound(1)), diedAt(call(2), sound(2)))
		for number := range uint64(60) {
			if inNode(t, q, call(number+3)) && number > 15 || !inNode(t, q, sound(number+3)) {
				t.Fatalf("after %d calls the culprit runs, or the bystander does not", number)
			}
			time.Sleep(900 * time.Millisecond)
		}
	})
}
