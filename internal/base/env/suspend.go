package env

import (
	"sync"
	"sync/atomic"
	"time"
)

// Go's monotonic clock stands still while the machine is suspended. The kernel knows for how long
// it was, but to ask is a system call, and the lease is read for every turn. The wall clock is put
// forward before any program runs again, so the kernel is asked whenever that has jumped.

// leastJump tells a jump from the jitter between two readings.
const leastJump = 10 * time.Millisecond

// sleepMeter says for how long the machine has been suspended. The answer never falls.
type sleepMeter struct {
	gap    func() time.Duration // by which the wall clock is ahead of the monotonic one
	kernel func() time.Duration

	mu           sync.Mutex // for writing these
	noted, total atomic.Int64
}

func (m *sleepMeter) read() time.Duration {
	if gap := m.gap(); (gap - time.Duration(m.noted.Load())).Abs() >= leastJump {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.total.Store(max(m.total.Load(), int64(m.kernel())))
		m.noted.Store(int64(gap)) // last, so that whoever sees it sees the total
	}
	return time.Duration(m.total.Load())
}

func machineSlept() func() time.Duration {
	start, before := time.Now(), sleptSinceBoot()
	meter := &sleepMeter{
		gap: func() time.Duration {
			now := time.Now()
			return time.Duration(now.UnixNano()-start.UnixNano()) - now.Sub(start)
		},
		kernel: func() time.Duration { return sleptSinceBoot() - before },
	}
	return meter.read
}

// Asleep is [Env.Slept], or zero without it.
func (e Env) Asleep() time.Duration {
	if e.Slept == nil {
		return 0
	}
	return e.Slept()
}
