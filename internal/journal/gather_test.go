package journal_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

func TestOnlyABusyShardGathersItsTurns(t *testing.T) {
	for gap, want := range map[time.Duration]struct{ least, most int }{
		5 * time.Millisecond:   {50, 50},
		200 * time.Microsecond: {3, 40},
		0:                      {3, 3},
	} {
		t.Run(gap.String(), func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				s, log := w.host(w.Nodes[0], week)
				log.holding = true
				a := w.activate(s, box)
				for i := range 50 {
					w.begin(a, fee(fmt.Sprint(i)))
					time.Sleep(gap)
				}
				if n := len(log.held); n < want.least || n > want.most {
					t.Errorf("behind a slow commit, 50 turns were proposed in %d entries; want %d to %d", n, want.least, want.most)
				}
			})
		})
	}
}

// slowRounds is the log of a busy node whose commits take a quarter of a second.
type slowRounds struct {
	*replication.Lead
	entries int
}

func (*slowRounds) Gathers() bool { return true }

func (*slowRounds) AtNextRound(propose func()) { time.AfterFunc(8*time.Millisecond, propose) }

func (l *slowRounds) Propose(command []byte, done func(any, error)) {
	l.entries++
	command = slices.Clone(command)
	time.AfterFunc(250*time.Millisecond, func() { l.Lead.Propose(command, done) })
}

func TestNoTurnWaitsForTwoSlowCommits(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		log := &slowRounds{Lead: w.Prefer(w.Nodes[0], rig.Shard)}
		s, err := journal.Fence(t.Context(), journal.Config{
			Log: log, DB: w.Nodes[0].Disk.DB, Node: w.Nodes[0].IP, Retention: week, Fail: func(err error) { t.Error(err) },
		})
		w.Must(err)
		a, waits := w.activate(s, box), make([]time.Duration, 2000)
		var all sync.WaitGroup
		for i := range waits {
			began, saved := time.Now(), w.begin(a, fee(fmt.Sprint(i)))
			all.Go(func() {
				w.Must(<-saved)
				waits[i] = time.Since(began)
			})
			time.Sleep(time.Millisecond)
		}
		all.Wait()
		if longest := slices.Max(waits); longest > 330*time.Millisecond || log.entries > 60 {
			t.Errorf("the longest wait was %v, in %d entries", longest, log.entries)
		}
	})
}
