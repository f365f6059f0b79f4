package keys

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestRotationsAtOnceTakeOneStepOnOneCheck(t *testing.T) {
	f, _ := create(t)
	onTheNodes := must.Get(f.Fingerprint())
	check := func(bool) error {
		inTheFolder := must.Get(f.Fingerprint())
		time.Sleep(50 * time.Millisecond) // to ask the nodes
		if inTheFolder != onTheNodes {
			return errors.New("the nodes lack the last step")
		}
		return nil
	}
	var steps atomic.Int32
	var all sync.WaitGroup
	for range 3 {
		all.Go(func() {
			if _, err := f.RotateIf(check); err == nil {
				steps.Add(1)
			}
		})
	}
	if all.Wait(); steps.Load() != 1 {
		t.Errorf("%d steps were taken", steps.Load())
	}
}
