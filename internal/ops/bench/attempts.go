package bench

import (
	"net/http"
	"sync"
	"time"
)

// lateBy is what the network and the load itself may add to Keelhaul-Timeout-Ms.
const lateBy = 100 * time.Millisecond

// Attempts says what became of a run's plain HTTP requests, repeats included.
// The Go client does not show its own.
type Attempts struct {
	// ByStatus counts them. 0 stands for no answer.
	ByStatus map[int]int64 `json:"by_status"`
	// Late ones had a connection, and no answer within their Keelhaul-Timeout-Ms.
	Late int64 `json:"late"`
	// Refusals are the times that the answers 429 took, and RetryAfter counts those by the seconds that they ask for.
	Refusals   *Histogram    `json:"refusals"`
	RetryAfter map[int]int64 `json:"retry_after"`
}

func newAttempts() *Attempts {
	return &Attempts{ByStatus: map[int]int64{}, Refusals: newHistogram(), RetryAfter: map[int]int64{}}
}

// Total counts all attempts.
func (a *Attempts) Total() (n int64) {
	for _, count := range a.ByStatus {
		n += count
	}
	return n
}

func (a *Attempts) add(b *Attempts) {
	for status, n := range b.ByStatus {
		a.ByStatus[status] += n
	}
	for seconds, n := range b.RetryAfter {
		a.RetryAfter[seconds] += n
	}
	a.Late += b.Late
	a.Refusals = merged(a.Refusals, b.Refusals)
}

type attemptMeter struct {
	mu sync.Mutex
	*Attempts
}

func newAttemptMeter() *attemptMeter { return &attemptMeter{Attempts: newAttempts()} }

// record takes the time at which the attempt got its connection, or zero if it did not.
func (m *attemptMeter) record(status int, connected time.Time, retryAfter time.Duration) {
	var took time.Duration
	if !connected.IsZero() {
		took = time.Since(connected)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ByStatus[status]++
	if took > httpNodeTimeout+lateBy {
		m.Late++
	}
	if status == http.StatusTooManyRequests {
		m.Refusals.record(took)
		m.RetryAfter[int(retryAfter/time.Second)]++
	}
}
