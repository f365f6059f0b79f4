package witness

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func TestAnswersToAnEarlierLifeClearNothing(t *testing.T) {
	run(t, 3, func(w *world, n []*node) {
		var recorded []func()
		w.setCarry(func(deliver func()) {
			recorded = append(recorded, deliver)
			deliver()
		})
		stop(n[0])
		start(n[0])
		n[0].is("trusted")
		w.setCarry(nil)

		n[0].age(n[1], n[2])
		stop(n[1], n[2])
		start(n[0])
		n[0].is("none yet from n1, n2")
		for _, again := range recorded {
			again()
		}
		n[0].is("none yet from n1, n2")
	})
}

func TestReplicaPeerThatGossipHasNotFoundIsGivenTime(t *testing.T) {
	run(t, 7, func(w *world, n []*node) {
		n[0].age(n[2])
		stop(n[2])
		start(n[0])
		n[0].is("shares shards with n2")
		start(n[2])
		n[0].is("stale")
	})
}

// The most that the check promises: an old copy is caught if one replica peer that
// is up has heard of a lost sync, or if those who have not are fewer than half.
// Neither who is asked first nor what becomes of the packets may change that.
func TestNoNetworkClearsAnOldCopy(t *testing.T) {
	const size = 41 // too many for the first round
	for seed := range uint64(12) {
		run(t, size, func(w *world, n []*node) {
			r := env.Seeded(seed, 0)
			others := slices.Clone(n[3:])
			r.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			if seed%2 == 0 {
				n[0].age(n[2])
			} else { // the replica peers know nothing, and with 18 others are one short
				n[0].age(others[:size/2]...)
			}

			var flying sync.WaitGroup
			defer flying.Wait()
			defer w.setCarry(nil)
			w.setCarry(func(deliver func()) {
				for range r.IntN(3) { // lost, or once, or twice
					flying.Go(func() {
						time.Sleep(time.Duration(r.IntN(3000)) * time.Millisecond)
						deliver()
					})
				}
			})
			stop(n...)
			if seed%2 == 1 { // the ignorant come first, and are alone for long
				start(n[:3]...)
				start(others[size/2:]...)
				time.Sleep(10 * time.Second)
				start(others[:size/2]...)
			} else {
				start(n...)
			}
			time.Sleep(20 * time.Second)
			if n[0].disk.Trusted() || !errors.Is(n[0].disk.Err(), disk.ErrStale) {
				t.Fatalf("seed %d: the old copy was not set aside: %q", seed, n[0].witness.Waiting())
			}
			for _, honest := range n[1:] {
				if !honest.disk.Trusted() {
					t.Fatalf("seed %d: %s: %s", seed, honest.name, honest.witness.Waiting())
				}
			}
		})
	}
}

func TestWaitingForALargeClusterCostsLittle(t *testing.T) {
	run(t, 60, func(w *world, n []*node) {
		stop(n...)
		var notes atomic.Int64
		w.setCarry(func(func()) { notes.Add(1) })
		start(n[0])
		n[0].is("it needs the word of 30 peers")
		if sent, limit := notes.Load(), int64(11*(absentEachRound+2)); sent > limit {
			t.Fatalf("it sent %d questions in a second, and should have sent %d at most", sent, limit)
		}
	})
}
