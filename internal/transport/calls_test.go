package transport

import (
	"runtime"
	"sync"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/keelhaul/keelhaul/test/memnet"
)

// On a busy machine the calls of one play can share their writes by luck.
func TestCallsThatAreReadyTogetherShareWrites(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range 16 {
		callTogether(t)
	}
}

func callTogether(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, b *testNode) {
		const callers = 1000
		a.wantCall(t, b.cfg.Self, kindEcho)
		start := make(chan struct{})
		var all sync.WaitGroup
		for range callers {
			all.Go(func() {
				<-start
				a.wantCall(t, b.cfg.Self, kindEcho)
			})
		}
		time.Sleep(time.Second)
		close(start)
		all.Wait()
		var m dto.Metric
		_ = a.metrics.writes.Write(&m) // a counter does not fail
		if writes := m.Counter.GetValue(); writes > callers/4 {
			t.Errorf("%d calls took %v writes", callers, writes)
		}
	})
}
