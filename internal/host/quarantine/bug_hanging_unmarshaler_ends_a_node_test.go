//go:build openbugs

package quarantine

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A node exits once it has as many endless loops as processors.
func TestBugHangingUnmarshalerEndsANode(t *testing.T) {
	for _, cores := range []int{1, 4} {
		t.Run(fmt.Sprint(cores), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var inSandbox atomic.Int32
				q := withSandbox(t, func(func()) sandbox.Program { return reading(&inSandbox) })
				q.program, q.readers = reading(new(atomic.Int32)), newReaders(cores)
				if cores > 1 {
					q.pool = sandbox.NewPool(func() (sandbox.Process, error) { return nil, errors.New("no sandbox") })
				}
				admitted := 0
				for i := range uint64(cores) {
					c := call(i)
					if c.Input.Body = []byte("endless"); q.VetBody(t.Context(), c, 2*time.Second) == nil {
						admitted++
					}
				}
				if admitted == cores {
					t.Errorf("endless bodies take all of %d processors", cores)
				}
			})
		})
	}
}

func TestBugHangingUnmarshalersEndANodeOfTwoProcessors(t *testing.T) {
	if endlessWhileStarting(t, 2) >= 2 {
		t.Error("while the sandbox starts, endless bodies take all of 2 processors")
	}
}
