package replication

import (
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/ident"
)

func knob(name string, def int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return def
}

var (
	maxHold     = time.Duration(knob("KH_HOLD", 4000)) * time.Microsecond
	minRound    = time.Duration(knob("KH_MIN", 0)) * time.Microsecond
	lazyApply   = knob("KH_LAZY", 1) == 1
	inlineApply = knob("KH_INAPPLY", 0) == 1
)

var fullRound, stretch = knob("KH_FULL", 8<<10), time.Duration(knob("KH_STRETCH", 2))

type rounds struct {
	store *Store

	mu       sync.Mutex
	proposed uint64
	sent     uint64
	awaited  uint64
	began    time.Time
	bytes    int
	peers    []ident.Node
	timer    *time.Timer
	span     time.Duration
}

func (r *rounds) holdFor(to ident.Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.peers, to) {
		r.peers = append(r.peers, to)
	}
}

func (r *rounds) add(bytes int) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.proposed++
	r.bytes += bytes
	r.review()
	return r.proposed
}

func (r *rounds) committed(n uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.awaited != 0 && n >= r.awaited {
		r.span = 0
		if r.sent > r.awaited {
			r.span = min(stretch*time.Since(r.began), maxHold)
		}
		r.awaited = 0
		r.review()
	}
}

func (r *rounds) review() {
	if r.proposed == r.sent {
		return
	}
	age, wait := time.Since(r.began), max(minRound, r.span)
	if r.awaited != 0 {
		wait = max(wait, maxHold)
	}
	if age < wait && r.bytes < fullRound {
		if r.timer == nil {
			r.timer = time.AfterFunc(wait-age, func() {
				r.mu.Lock()
				defer r.mu.Unlock()
				r.review()
			})
		} else {
			r.timer.Reset(wait - age)
		}
		return
	}
	if r.timer != nil {
		r.timer.Stop()
	}
	r.awaited, r.sent, r.bytes, r.began = r.sent+1, r.proposed, 0, time.Now()
	r.store.writer.start()
	for _, to := range r.peers {
		r.store.Transport.Flush(to)
	}
	r.peers = r.peers[:0]
}
