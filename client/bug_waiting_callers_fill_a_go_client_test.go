package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"
)

// The callers have no time limit, so their messages may not be dropped.
func TestBugWaitingCallersFillAGoClient(t *testing.T) {
	withStuckCrates(t, func(t *testing.T, c stuckCrates) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for i := range stuckCount {
			go c.small.Send(ctx, crateScan(fmt.Sprint("new-", i), "2"))
			time.Sleep(100 * time.Millisecond)
		}
		if err := c.sendToSound(ctx); err != nil {
			t.Errorf("a sound actor's message waits behind the stuck ones: %v", err)
		}

		// When they leave, the client drops their messages down to its limit, and takes others again.
		cancel()
		time.Sleep(time.Minute)
		if err := c.sendToSound(t.Context()); err != nil {
			t.Errorf("once the callers have left: %v", err)
		}
	})
}
