package quarantine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// Each call fails, and leaves a goroutine that crashes a little later. A node that tries it
// too dies together with its sandbox, and so never learns what that had to show.
func TestBugFailingCodeKillsForEver(t *testing.T) {
	for _, every := range []time.Duration{time.Second, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			start := func() *Quarantine {
				return withSandbox(t, func(crash func()) sandbox.Program {
					return handling(func(app.Input) error {
						time.AfterFunc(100*time.Millisecond, crash)
						panic("no tariff")
					})
				})
			}
			q, deaths := start(), 0
			for number := range uint64(30) {
				if c := call(number); inNode(t, q, c) {
					d := diedAt(c)
					d.Crashed = true
					q.mu.Lock()
					known := append(q.suspects.history.Deaths, d)
					q.mu.Unlock()
					q = start()
					q.learn(known...)
					deaths++
				}
				time.Sleep(every)
			}
			if deaths > 2 {
				t.Errorf("with a call every %v, %d deaths", every, deaths)
			}
		})
	}
}

// Sound code that needs the node, and was busy at two crashes, is back there after its probation.
func TestABystanderOfTwoCrashesReturnsToTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, func(func()) sandbox.Program { return handling(func(app.Input) error { panic("nil map") }) })
		for range 2 {
			d := diedAt(call(1))
			d.Crashed = true
			q.learn(d)
		}
		inNode(t, q, call(1))
		if time.Sleep(probation + time.Second); !inNode(t, q, call(1)) || !inNode(t, q, call(2)) {
			t.Error("it is still kept from the node")
		}
	})
}

// A sandbox that ends by itself is none, and proves nothing against the calls that it is given.
func TestWithASandboxThatEndsKillsHoldACallUpOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, func(crash func()) sandbox.Program {
			time.AfterFunc(100*time.Millisecond, crash)
			return handling(func(app.Input) error { time.Sleep(time.Second); return nil })
		})
		q.learn(diedAt(call(1)), diedAt(call(1)), diedAt(call(1)))
		if inNode(t, q, call(1)) {
			t.Error("it ran at once")
		}
		if time.Sleep(probation); !inNode(t, q, call(1)) || !inNode(t, q, call(2)) || len(q.Crashes()) > 0 {
			t.Errorf("it is still kept from the node; crashes: %v", q.Crashes())
		}
	})
}
