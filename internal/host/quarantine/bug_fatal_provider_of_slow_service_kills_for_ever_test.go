package quarantine

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

func callTo(service string, number uint64) *Call {
	c := call(number)
	c.Code = sandbox.Code{Role: sandbox.Provider, Name: service}
	return c
}

// slowServices answer after that long. The provider of "bank" dies of the answer, and that of "port" does not.
func slowServices(latency time.Duration) func(crash func()) sandbox.Program {
	provider := func(read func()) *app.Service {
		return &app.Service{Timeout: time.Minute, Try: func(ctx context.Context, _ string, _ []byte) (app.Result, error) {
			if ctx.Err() == nil && wake.After(ctx, latency) {
				read()
			}
			return app.Result{}, ctx.Err()
		}}
	}
	return func(crash func()) sandbox.Program {
		return sandbox.Program{Services: app.Services{"bank": provider(crash), "port": provider(func() {})}}
	}
}

// Some calls have died twice, and are rehearsed in full. A new one must not kill the node before that has shown anything.
func TestBugFatalProviderOfSlowServiceKillsForEver(t *testing.T) {
	for _, latency := range []time.Duration{4 * time.Second, 8 * time.Second, 30 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			q := withSandbox(t, slowServices(latency))
			twice := []*Call{callTo("port", 0)}
			for number := range uint64(8) {
				twice = append(twice, callTo("bank", number))
			}
			q.learn(diedAt(twice...), diedAt(twice...))
			var calls sync.WaitGroup
			defer calls.Wait()
			for _, c := range twice {
				calls.Go(func() { _ = q.Vet(t.Context(), c, time.Minute) })
			}
			if q.Vet(t.Context(), callTo("bank", 100), time.Minute) == nil {
				if latency < probation {
					t.Errorf("with answers after %v, a new call ran in the node", latency)
				}
				time.Sleep(latency) // and now it dies
			}

			next := withSandbox(t, slowServices(latency))
			next.learn(q.history().Deaths...)
			if c := callTo("port", 101); next.look(c, c.id()).reachesService {
				t.Errorf("with answers after %v, the sound provider is suspected too", latency)
			}
			if err := next.Vet(t.Context(), callTo("bank", 101), time.Minute); !sandbox.Is(err, sandbox.Crashed) {
				t.Errorf("with answers after %v, a new call on the next host got %v", latency, err)
			}
		})
	}
}

func TestASoundProviderWaitsForItsRehearsalNoLongerThanItsProbation(t *testing.T) {
	for _, latency := range []time.Duration{5 * time.Second, 50 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			q, began := withSandbox(t, slowServices(latency)), time.Now()
			q.learn(diedAt(callTo("port", 1)), diedAt(callTo("port", 1)))
			var rehearsal sync.WaitGroup
			defer rehearsal.Wait()
			rehearsal.Go(func() { _ = q.Vet(t.Context(), callTo("port", 1), time.Minute) })
			if !inNode(t, q, callTo("port", 2)) || time.Since(began) > min(latency+inFullPoll, probation) {
				t.Errorf("with answers after %v, a new call was refused, or waited for %v", latency, time.Since(began))
			}
		})
	}
}

// Two sound providers are always first to get sandboxes of their own. Each host dies before any repeat has had its answer.
func TestBugFatalProviderHidesInASharedSandbox(t *testing.T) {
	const latency = 30 * time.Second
	synctest.Test(t, func(t *testing.T) {
		twice := []*Call{callTo("rail", 0), callTo("road", 0), callTo("port", 0), callTo("bank", 0)}
		known := []*pb.Death{diedAt(twice...), diedAt(twice...)}
		for range 2 {
			q := withSandbox(t, func(crash func()) sandbox.Program {
				p := slowServices(latency)(crash)
				p.Services["rail"], p.Services["road"] = p.Services["port"], p.Services["port"]
				return p
			})
			q.suspects.begin(time.Now(), true)
			q.learn(known...)
			life, die := context.WithCancel(t.Context())
			for _, c := range twice {
				go func() { _ = q.Vet(life, c, time.Minute) }()
				synctest.Wait()
			}
			time.Sleep(latency + 5*time.Second)
			known = append(slices.Clone(q.history().Deaths), diedAt(twice...))
			die()
		}
		s := newSuspects()
		if s.learn(known, time.Now()); !s.shown(twice[3].id().code, time.Now()) || s.shown(twice[2].id().code, time.Now()) {
			t.Error("two more deaths have not singled out the fatal provider")
		}
	})
}
