package main

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
)

func TestBugSendWaitsForInputAfterASignal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, silent := io.Pipe()
		defer silent.Close()
		ctx, interrupt := context.WithCancel(t.Context())
		interrupt()
		c := &cli{in: in, out: io.Discard, log: io.Discard}
		if code := c.run(ctx, []string{"send", "shipment/a", "payment", "-"}); code != exitUnavailable {
			t.Errorf("it exited with %d", code)
		}
	})
}
