package quarantine

import (
	"context"
	"errors"
	"regexp"
	"runtime"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// ErrSpinning is why a node stops when endless loops have taken its processors.
var ErrSpinning = errors.New("calls into the application that never returned have taken all of this node's processors, and only a new process is rid of them; " +
	`start the node again, and it will rehearse that code in a sandbox; its log says "a handler failed" of each`)

// spinLooks in a row, spinInterval apart, must find the same goroutine busy with the same abandoned call.
const spinLooks, spinInterval = 3, 2 * time.Second

// AwaitSpinning returns [ErrSpinning] once that many abandoned calls are in endless
// loops, or nil when ctx ends. Zero processors stands for no limit. A burst of messages can start hundreds before the first
// overruns, and then the node is too slow to be of use, though not slow enough to die.
//
// Calls that are blocked cost next to nothing. Only a dump of the goroutines tells the two
// apart, and that stops the world, so it is taken only when more have been abandoned.
func (q *Quarantine) AwaitSpinning(ctx context.Context, processors int) error {
	for {
		select {
		case <-q.overran:
		case <-ctx.Done():
			return nil
		}
		if !wake.After(ctx, spinInterval) {
			return nil
		}
		if processors > 0 && q.abandoned() >= processors && q.spinning(ctx, processors) {
			q.blameAbandoned()
			return ErrSpinning
		}
	}
}

func (q *Quarantine) abandoned() (total int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, n := range q.suspects.abandoned {
		total += n
	}
	return total
}

func (q *Quarantine) isAbandoned(id callID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.overruns[id] > 0
}

// blameAbandoned records a proven death by the code that has abandoned calls.
func (q *Quarantine) blameAbandoned() {
	running := q.recorder.running()
	for i, code := range running.Codes {
		q.mu.Lock()
		guilty := q.suspects.abandoned[code] > 0
		q.mu.Unlock()
		if guilty {
			q.prove(callID{code, running.Calls[i]})
		}
	}
}

// A runner is a goroutine that is making a call.
type runner struct {
	goroutine string
	id        callID
}

func (q *Quarantine) spinning(ctx context.Context, atLeast int) bool {
	looks := map[runner]int{}
	for look := 1; ; look++ {
		always := 0
		for _, r := range busyInApplication() {
			if looks[r]++; looks[r] == look && q.isAbandoned(r.id) {
				always++
			}
		}
		if always < atLeast || look == spinLooks || !wake.After(ctx, spinInterval) {
			return always >= atLeast && look == spinLooks
		}
	}
}

var busyHeader = regexp.MustCompile(`^goroutine (\d+) \[(?:running|runnable)`)

// busyInApplication lists the goroutines that are in the application's code, and not blocked.
func busyInApplication() (busy []runner) {
	dump := make([]byte, min(runtime.NumGoroutine()<<12, 64<<20))
	for stack := range strings.SplitSeq(string(dump[:runtime.Stack(dump, true)]), "\n\n") {
		if m := busyHeader.FindStringSubmatch(stack); m != nil && inCall(stack) {
			if id, ok := signedOn(stack); ok {
				busy = append(busy, runner{m[1], id})
			}
		}
	}
	return busy
}

// inCall reports whether the stack of a goroutine, as Go prints it, is in the application's code.
func inCall(stack string) bool { return strings.Contains(stack, "invoke.Program.Run") }
