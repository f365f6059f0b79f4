//go:build openbugs

package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

// One goroutine sends all, with no time limit. It blocks on a stuck actor's message, and never gets to the sound one's.
func TestBugOneCallerOfGoFillsAClient(t *testing.T) {
	withStuckCrates(t, func(t *testing.T, c stuckCrates) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		answered := make(chan error, 1)
		go func() {
			for i := range stuckCount {
				_ = c.small.Go(ctx, crateScan(fmt.Sprint("new-", i), "2"), nil)
			}
			_ = c.small.Go(ctx, crateScan("sound", ""), func(_ client.Ack, err error) { answered <- err })
		}()
		select {
		case err := <-answered:
			c.Must(err)
		case <-time.After(time.Minute):
			t.Error("a sound actor's message waits behind the stuck ones")
		}
	})
}
