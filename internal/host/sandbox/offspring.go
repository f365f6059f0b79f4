package sandbox

import (
	"context"
	"regexp"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"time"
)

// offspring knows which calls have left goroutines running. A crash on one of those is the call's own, so its
// rehearsal must wait for them. Waiting a fixed time instead would limit each actor to one call in that time.
//
// Go hands a goroutine's profiling labels down to those that it starts, and lists them in the goroutine profile.
// It does not hand them to the function of a timer.
type offspring struct {
	mu      sync.Mutex
	takenAt time.Time       // when the last profile was begun
	running map[string]bool // the calls in it, by number
}

const callLabel = "keelhaul_call"

var labelled = regexp.MustCompile(`"` + callLabel + `": ?"(\d+)"`)

// follow marks this goroutine as that of a call. The result waits, for at most patience, until all that it has started since have ended.
func (o *offspring) follow(number uint64, patience time.Duration) (wait func()) {
	call := strconv.FormatUint(number, 10)
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels(callLabel, call)))
	return func() {
		pprof.SetGoroutineLabels(context.Background())
		end := time.Now().Add(patience)
		for pause := time.Millisecond; o.remain(call) && time.Now().Before(end); pause *= 2 {
			time.Sleep(min(pause, time.Until(end)))
		}
	}
}

// remain reports whether a call has goroutines. Those who ask at the same time share one profile.
func (o *offspring) remain(call string) bool {
	asked := time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.takenAt.After(asked) {
		o.takenAt, o.running = time.Now(), map[string]bool{}
		var profile strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // a Builder takes everything
		for _, found := range labelled.FindAllStringSubmatch(profile.String(), -1) {
			o.running[found[1]] = true
		}
	}
	return o.running[call]
}
