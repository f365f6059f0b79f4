package quarantine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

func callTo(service string, number uint64) *Call {
	c := call(number)
	c.Code = sandbox.Code{Role: sandbox.Provider, Name: service}
	return c
}

func payment(number uint64) *Call { return callTo("bank", number) }

// withBank fails the test if a sandbox is started, in which the provider might run.
func withBank(t *testing.T) *Quarantine {
	return withSandbox(t, func(func()) sandbox.Program {
		t.Error("a sandbox was started for a provider")
		return sandbox.Program{Services: app.Services{"bank": {Timeout: time.Second, Try: func(context.Context, string, []byte) (app.Result, error) {
			t.Error("the service has had a request from a sandbox")
			return app.Result{}, nil
		}}}}
	})
}

func TestNothingFromARehearsalReachesAService(t *testing.T) {
	for deaths := range 6 {
		for _, parked := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				q, pay := withBank(t), payment(1)
				pay.Crashed = parked
				for range deaths {
					q.learn(diedAt(pay))
				}
				if held := q.Vet(t.Context(), pay, time.Second) != nil; held != (deaths >= refuseDeaths) {
					t.Errorf("after %d deaths, held: %v", deaths, held)
				}
			})
		}
	}
}

// playAnHour offers a new call each second, and those that have had no answer. A fatal one ends the process as log.Fatal does, with all that runs beside it.
func playAnHour(t *testing.T, fatal func(number uint64) bool, killEvery uint64) (deaths int, longestWait uint64) {
	q := withBank(t)
	var pending []uint64
	for second := uint64(1); second <= 3600; second++ {
		var running []*Call
		var unanswered, held []uint64
		dies := killEvery > 0 && second%killEvery == 0
		pending = append(pending, second)
		for _, number := range pending[:min(len(pending), 64)] {
			if c := payment(number); q.Vet(t.Context(), c, time.Second) == nil {
				running, unanswered, dies = append(running, c), append(unanswered, number), dies || fatal(number)
			} else {
				held = append(held, number)
			}
			if !fatal(number) {
				longestWait = max(longestWait, second-number)
			}
		}
		if pending = append(pending[min(len(pending), 64):], held...); dies && len(running) > 0 {
			deaths++
			q.learn(diedAt(running...))
			pending = append(unanswered, pending...) // the journal has not heard of their attempts, so they are still first
		}
		time.Sleep(time.Second)
	}
	return deaths, longestWait
}

func TestFatalProviderIsContainedByHolds(t *testing.T) {
	for name, c := range map[string]struct {
		fatal                 func(uint64) bool
		killEvery             uint64
		mostDeaths, mostWaits int
	}{
		"every call is fatal":         {func(uint64) bool { return true }, 0, 13, 0},
		"one call is fatal":           {func(n uint64) bool { return n == 5 }, 0, 10, 2},
		"none is, and nodes are shot": {func(uint64) bool { return false }, 20, 180, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if deaths, wait := playAnHour(t, c.fatal, c.killEvery); deaths > c.mostDeaths || wait > uint64(c.mostWaits) {
					t.Errorf("%d deaths in an hour, and a sound call has waited for %d s", deaths, wait)
				}
			})
		})
	}
}
