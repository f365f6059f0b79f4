package gateway

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// watchers shares a node's places for watchers among tokens. One token may use them all, but
// then loses its newest to any token that has fewer. That watcher resumes on another node.
type watchers struct {
	mu      sync.Mutex
	taken   int
	byToken map[string]*list.List // of context.CancelFunc, oldest first
	hungUp  time.Time
}

// hangUpGap spaces the refusals that end their connections. A client's sends share those,
// and would wait behind the handshakes of a crowd of watches that keep trying.
const hangUpGap = 500 * time.Millisecond

// mayHangUp reports whether a refusal may end its connection now, and if so counts it.
func (ws *watchers) mayHangUp(now time.Time) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if now.Sub(ws.hungUp) < hangUpGap {
		return false
	}
	ws.hungUp = now
	return true
}

// enter takes one of so many places, unless there is none. end is called if it is taken away again.
func (ws *watchers) enter(token string, places int, end context.CancelFunc) (leave func(), ok bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.byToken == nil {
		ws.byToken = map[string]*list.List{}
	}
	own := ws.byToken[token]
	if own == nil {
		own = list.New()
		ws.byToken[token] = own
	}
	if ws.taken >= places {
		most := own
		for _, other := range ws.byToken {
			if other.Len() > most.Len() {
				most = other
			}
		}
		if most.Len() <= own.Len()+1 {
			return nil, false
		}
		most.Back().Value.(context.CancelFunc)()
		ws.vacate(most, most.Back())
	}
	place := own.PushBack(end)
	ws.taken++
	return func() {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		ws.vacate(own, place)
	}, true
}

// vacate may be repeated.
func (ws *watchers) vacate(held *list.List, place *list.Element) {
	ws.taken -= held.Len()
	held.Remove(place)
	ws.taken += held.Len()
}
