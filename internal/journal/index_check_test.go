package journal_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/rig"
)

// slowRounds has what is proposed within some seconds share one entry.
type slowRounds struct{ journal.Log }

func (slowRounds) Gathers() bool              { return true }
func (slowRounds) AtNextRound(propose func()) { time.AfterFunc(3*time.Second, propose) }

func TestLateCheckLeavesTheSchemasOfItsEntry(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		var version atomic.Uint32
		version.Store(11)
		n := w.Nodes[0]
		s, err := journal.Fence(t.Context(), journal.Config{
			Log: slowRounds{w.Prefer(n, rig.Shard)}, DB: n.Disk.DB, Node: n.IP, Retention: week, Fail: func(err error) { t.Error(err) },
			Indexes: []app.Index{{ID: 1, Type: "crane"}}, Program: 1, ClusterVersion: version.Load,
		})
		w.Must(err)
		build, check := journal.IndexJobs(s, nil)
		for _, job := range []*journal.SweepJob{build, check} {
			go s.NewSweep(job, func([]*journal.Visit) error { return nil }).Run()
		}
		time.Sleep(10 * time.Second)
		saved := w.begin(w.activate(s, box), storing("first", "a"))
		version.Store(12)
		w.Must(<-saved)
		time.Sleep(10 * time.Second)
		w.wantSchemasInPlace()
	})
}
