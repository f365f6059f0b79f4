package main

import (
	"slices"
	"sync"
	"time"
)

// race finds out whether a slow answer is due to one node's link, or to the command's own. Only a second
// copy from another node can tell. Copies would jam a link that they share, so one read at a time may ask for one.
type race struct {
	mu        sync.Mutex
	running   bool
	notBefore time.Time
	winner    string // the --url that last overtook another
}

// begin reports whether the caller may race. It must then call end.
func (r *race) begin() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running || time.Now().Before(r.notBefore) {
		return false
	}
	r.running = true
	return true
}

// end takes the node that has overtaken the slow one. If there is none, races pause.
func (r *race) end(winner string, pause time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running = false; winner != "" {
		r.winner = winner
	} else {
		r.notBefore = time.Now().Add(pause)
	}
}

// order puts the winner first.
func (r *race) order(urls []string) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := max(slices.Index(urls, r.winner), 0)
	return slices.Concat(urls[first:], urls[:first])
}
