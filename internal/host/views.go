package host

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// viewSlack is added to a state's size, so that the JSON of an empty one is no great multiple of it.
const viewSlack = 1 << 10

// views is how much larger a type's states are as JSON, which is known only once that is made.
// As with a handler's [forecast], a read reserves for the most that was lately seen, and only a
// few make JSON at once, so that the rest learn of a surprise before they repeat it.
type views struct {
	growth atomic.Int64 // bytes of JSON for each viewSlack that is stored
	places chan struct{}

	tried     chan struct{} // closed when a view that had a place has ended
	markTried func()
}

func newViews(places int) *views {
	tried := make(chan struct{})
	return &views{places: make(chan struct{}, places), tried: tried, markTried: sync.OnceFunc(func() { close(tried) })}
}

// size is what a read must reserve for a state of so many bytes.
func (v *views) size(stored int) int {
	return max(stored, int(min(v.growth.Load()*int64(stored+viewSlack)/viewSlack, limits.Answer)))
}

// begin waits for a place. A view may hang, so once there is a forecast to go by it does not wait long.
func (v *views) begin() (placed bool) {
	select {
	case v.places <- struct{}{}:
		return true
	default:
	}
	select {
	case v.places <- struct{}{}:
		return true
	case <-time.After(maxPlaceWait):
		<-v.tried
		return false
	}
}

// note is for a view that has made its JSON. It must come before end, so that the next sees it.
func (v *views) note(stored, shown int) {
	for {
		old := v.growth.Load()
		if v.growth.CompareAndSwap(old, max(int64(shown)*viewSlack/int64(stored+viewSlack), old-old/forecastTurns)) {
			return
		}
	}
}

func (v *views) end(placed bool) {
	if placed {
		v.markTried()
		<-v.places
	}
}
