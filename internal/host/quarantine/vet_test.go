package quarantine

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A sandbox lacks what only a node loads, so a sound handler may fail there every time.
func TestASuspectThatFailsInASandboxRunsInTheNode(t *testing.T) {
	for name, fail := range map[string]func() error{
		"it returns an error": func() error { return errors.New("no rates are loaded") },
		"it panics":           func() error { panic("no rates are loaded") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var rehearsed atomic.Bool
				q := withSandbox(t, func(func()) sandbox.Program {
					return handling(func(app.Input) error {
						rehearsed.Store(true)
						return fail()
					})
				})
				q.learn(diedAt(call(1)))
				if err := q.Vet(t.Context(), call(1), time.Second); err != nil {
					t.Errorf("it was kept from the node: %v", err)
				}
				if !rehearsed.Load() {
					t.Error("it was never rehearsed")
				}
			})
		})
	}
}
