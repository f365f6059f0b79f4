package quarantine

import (
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// Many calls eat memory, and the kernel kills the child of each. The node must not answer that with a process for each.
func TestBugKilledCallsStartAChildEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		alive, most := 0, 0
		count := func(delta int) {
			mu.Lock()
			defer mu.Unlock()
			alive += delta
			most = max(most, alive)
		}
		q := Open(Config{Env: env.System(slog.New(slog.DiscardHandler)), Program: program, Launch: func() (sandbox.Process, error) {
			near, far := net.Pipe()
			count(+1)
			go sandbox.Serve(far, handling(func(app.Input) error { time.Sleep(time.Second); return far.Close() }), nil)
			return counted{killable{piped{near}}, count}, nil
		}})
		defer time.Sleep(time.Minute)
		defer q.Close()
		var calls sync.WaitGroup
		for number := range uint64(50) {
			c := call(number)
			c.Crashed = true
			calls.Go(func() {
				if err := q.Vet(t.Context(), c, 2*time.Second); !sandbox.Is(err, sandbox.Crashed) {
					t.Errorf("call %d: %v", number, err)
				}
			})
		}
		calls.Wait()
		mu.Lock()
		defer mu.Unlock()
		if most > 10 {
			t.Errorf("%d children at once", most)
		}
	})
}

type counted struct {
	killable
	count func(int)
}

func (c counted) Wait() *sandbox.Failure {
	c.count(-1)
	return c.killable.Wait()
}

// A daily timer fails, and leaves a goroutine that crashes seconds later. The sandbox runs it first,
// and so crashes first, and the node must have taken that in before it follows.
func TestBugSlowGoroutineKillsANodeADay(t *testing.T) {
	for _, fuse := range []time.Duration{1500 * time.Millisecond, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			start := func() *Quarantine {
				return withSandbox(t, func(crash func()) sandbox.Program {
					return handling(func(app.Input) error {
						time.AfterFunc(fuse, crash)
						panic("no tariff")
					})
				})
			}
			q, deaths := start(), 0
			for number := range uint64(30) {
				if c := call(number); inNode(t, q, c) {
					time.Sleep(fuse - 10*time.Millisecond) // what it learns later is not saved
					d := diedAt(c)
					d.Crashed = true
					known := append(q.history().Deaths, d)
					q = start()
					q.learn(known...)
					deaths++
				}
				time.Sleep(24 * time.Hour)
			}
			if t.Log(deaths); deaths > 3 {
				t.Errorf("with a crash after %v, %d deaths", fuse, deaths)
			}
		})
	}
}
