package router

import (
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission/window"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// firstWindow lets a few full batches through to a host that has not said that it is busy.
const firstWindow = 16 * api.MaxBatchSends

// windows is this node's flow control towards each host, for each caller. What does not
// fit is refused here, at this node's cost and not the busy host's. That is what protects
// a host from hundreds of gateways whose callers know nothing of windows.
type windows struct {
	by sync.Map // from a windowKey to its *sharedWindow
}

type windowKey struct {
	host   ident.Node
	caller api.Caller
}

type sharedWindow struct {
	mu sync.Mutex
	window.Window
}

// enter counts a request if there is room, and returns what ends it.
func (ws *windows) enter(host ident.Node, caller api.Caller) (leave func(waited time.Duration, answered bool), ok bool) {
	known, ok := ws.by.Load(windowKey{host, caller})
	if !ok {
		known, _ = ws.by.LoadOrStore(windowKey{host, caller}, &sharedWindow{Window: window.New(firstWindow)})
	}
	w := known.(*sharedWindow)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.Room(time.Now()) <= 0 {
		return nil, false
	}
	inFlight := w.Send(1)
	return func(waited time.Duration, answered bool) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if answered {
			w.Answered(1, inFlight, waited, time.Now())
		} else {
			w.Lost(1)
		}
	}, true
}
