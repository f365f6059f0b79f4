package client

import "time"

const (
	firstBackoff = 20 * time.Millisecond
	// maxBackoff is added to the wait of any actor whose shard has been down for a while,
	// so it is short. Windows and breakers, not long pauses, keep retries few.
	maxBackoff = 500 * time.Millisecond
	// maxStuckBackoff is for an actor that is stuck in a shard which works. No breaker keeps those retries few.
	maxStuckBackoff = 4 * time.Second
)

// jitter draws a number below n, so that clients who failed together do not return together.
type jitter func(n int64) int64

// spread returns between d and twice that.
func (j jitter) spread(d time.Duration) time.Duration { return d + time.Duration(j(int64(d))) }

// backoff is the pause after so many failures in a row, and at least the Retry-After.
func (j jitter) backoff(failures int, retryAfter time.Duration) time.Duration {
	return j.spread(max(min(firstBackoff<<min(failures-1, 10), maxBackoff)/2, retryAfter))
}

// stuckPause is the least pause for such an actor, after so many failures in a row.
func stuckPause(failures int) time.Duration {
	return min(firstBackoff<<min(failures, 10), maxStuckBackoff)
}
