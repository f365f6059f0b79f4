package admission

import (
	"sync/atomic"
	"time"
)

// leastRetryAfter is how soon a request that was refused may be back.
const leastRetryAfter = time.Second

// LastRefusal remembers when a caller last got 429. The zero value is never.
type LastRefusal struct{ at atomic.Int64 }

// Note records one now.
func (r *LastRefusal) Note() { r.at.Store(time.Now().UnixNano()) }

// Recent reports whether the refused request may still be waiting to be sent again.
func (r *LastRefusal) Recent() bool {
	return time.Since(time.Unix(0, r.at.Load())) < leastRetryAfter
}
