package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"
)

// The callers have no time limit and keep no copy, so their messages may not be dropped.
func TestBugWaitingCallersOfGoFillAClient(t *testing.T) {
	withStuckCrates(t, func(t *testing.T, c stuckCrates) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for i := range stuckCount {
			go c.small.Go(ctx, crateScan(fmt.Sprint("new-", i), "2"), nil)
			time.Sleep(100 * time.Millisecond)
		}
		if err := c.sendToSound(ctx); err != nil {
			t.Errorf("a sound actor's message waits behind the stuck ones: %v", err)
		}
	})
}
