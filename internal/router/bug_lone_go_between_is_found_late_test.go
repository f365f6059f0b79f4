//go:build openbugs

package router

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/env"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/placement"
)

// Node 1 looks for a way to node 2 among 300 nodes without zones. Every round misses, and is as quick as a round may be.
// Any node that is still untried after 15 s could have been the only one to reach both.
func TestBugLoneGoBetweenIsFoundLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(placement.Table)
		for id := range ident.Node(300) {
			table.Members = append(table.Members, placement.Member{ID: id + 1})
		}
		r := &Router{Config: Config{
			Env: env.System(slog.New(slog.DiscardHandler)), Self: 1,
			Table: func() *placement.Table { return table }, Willing: func(ident.Node) bool { return true },
		}}
		s, tried := &scout{to: 2}, 0
		for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(roundEvery) {
			round := r.nextRound(s)
			r.extraPings.Store(0)
			s.missed, s.lastRound = append(s.missed, round...), time.Now()
			tried += len(round)
		}
		if all := len(r.goBetweens(s.to)); tried < all {
			t.Errorf("after 15 s only %d of %d go-betweens have been tried", tried, all)
		}
	})
}
