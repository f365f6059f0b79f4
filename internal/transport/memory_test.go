package transport

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/test/memnet"
)

func TestWhatThereIsNoMemoryForIsDroppedAndItsCallerTold(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, b *testNode) {
		for _, c := range []struct {
			full *testNode
			size int
			want error
		}{
			{b, 1 << 20, ErrBusy},           // the call is not read
			{b, 10 << 10, ErrAnswerDropped}, // the answer is not queued
			{a, 1 << 20, ErrAnswerDropped},  // or not read
			{a, 100, nil},
			{b, 100, nil},
		} {
			c.full.cfg.Memory.Force(defaultMemory)
			if _, err := a.Call(t.Context(), 2, kindEcho, make([]byte, c.size)); !errors.Is(err, c.want) {
				t.Errorf("%d bytes, with %s full: got %v, want %v", c.size, c.full.ip, err, c.want)
			}
			c.full.cfg.Memory.Release(defaultMemory)
			if answer, err := a.Call(t.Context(), 2, kindEcho, make([]byte, c.size)); err != nil || len(answer) != c.size {
				t.Errorf("and then: %d bytes, %v", len(answer), err)
			}
		}
		if synctest.Wait(); a.cfg.Memory.Used()+b.cfg.Memory.Used() != 0 {
			t.Error("some memory was not given back")
		}
	})
}
