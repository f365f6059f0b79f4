package host

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestBusiestFindsAHotActorInACrowdOnlyWhileAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, hotTurns = 100_000, 2000
		h, hot := &Host{commons: new(commons)}, ident.Actor{Key: "hot"}
		h.heat.countOne(hot)
		if tally := h.Busiest(); len(tally) > 0 {
			t.Errorf("counted %v before anybody asked", tally)
		}
		for i := range crowd {
			if h.heat.countOne(ident.Actor{Key: strconv.Itoa(i)}); i%(crowd/hotTurns) == 0 {
				h.heat.countOne(hot)
			}
		}
		if tally := h.Busiest(); len(tally) > maxTallied || tally[hot] > hotTurns || tally[hot] < hotTurns-(crowd+hotTurns)/maxTallied {
			t.Errorf("the tally has %d actors, and %d of the hot one's %d turns", len(tally), tally[hot], hotTurns)
		}
		time.Sleep(2 * tallyFor)
		if h.heat.countOne(hot); h.heat.on.Load() {
			t.Error("it counts on, although nobody asks")
		}
	})
}

func BenchmarkHeat(b *testing.B) {
	actors := make([]ident.Actor, 100_000)
	for i := range actors {
		actors[i] = ident.Actor{Type: "shipment", Key: strconv.Itoa(i)}
	}
	h := &Host{commons: new(commons)}
	count := func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			h.heat.countOne(actors[i%len(actors)])
		}
	}
	b.Run("unwatched", count)
	h.Busiest()
	b.Run("watched", count)
}

func (h *heat) countOne(a ident.Actor) { h.count(func(yield func(ident.Actor) bool) { yield(a) }) }
