package membership

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// instant is a reading of one process's [clock], in nanoseconds. It means
// nothing to any other process.
type instant int64

// never is long before every reading.
const never instant = 0

func (t instant) add(d time.Duration) instant   { return t + instant(d) }
func (t instant) since(u instant) time.Duration { return time.Duration(t - u) }

// clock is monotonic, and keeps running while the process is stopped or the machine suspended. It starts
// at a random reading, so that an answer to an earlier life of this node, or to
// another node, does not pass for a recent one.
type clock struct {
	started time.Time
	origin  instant
	slept   func() time.Duration
}

func newClock(e env.Env) clock {
	return clock{started: time.Now(), origin: instant(1<<60 + e.Rand.Int64N(1<<61)), slept: e.Asleep}
}

func (c clock) now() instant { return c.origin.add(time.Since(c.started) + c.slept()) }
