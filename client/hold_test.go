package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
)

func TestCallersThatGoHoldsAreLetGo(t *testing.T) {
	for name, end := range map[string]func(stuckCrates, context.CancelFunc){
		"heal":   func(c stuckCrates, _ context.CancelFunc) { c.deploy(actor.Define("crate", actor.On[scanV2]("scan"))) },
		"cancel": func(_ stuckCrates, cancel context.CancelFunc) { cancel() },
		"close":  func(c stuckCrates, _ context.CancelFunc) { c.small.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			withStuckCrates(t, func(t *testing.T, c stuckCrates) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				var callers sync.WaitGroup
				var applied atomic.Int32
				// Each takes its answer only once Go has returned.
				call := func(m client.Message) {
					answer := make(chan error)
					err := c.small.Go(ctx, m, func(_ client.Ack, err error) { answer <- err })
					if err == nil && <-answer == nil {
						applied.Add(1)
					}
				}
				for i := range stuckCount {
					callers.Go(func() { call(crateScan(fmt.Sprint("new-", i), "2")) })
				}
				time.Sleep(5 * time.Second)
				began := time.Now()
				if call(crateScan("sound", "")); time.Since(began) > 500*time.Millisecond {
					t.Errorf("a sound actor's message took %v", time.Since(began))
				}
				end(c, cancel)
				callers.Wait()
				if want := map[string]int32{"heal": stuckCount}[name] + 1; applied.Load() != want {
					t.Errorf("%d were applied, and not %d", applied.Load(), want)
				}
			})
		})
	}
}
