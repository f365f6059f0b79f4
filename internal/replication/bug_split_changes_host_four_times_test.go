package replication_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// On the smaller side of a cut, the second in line has been elected. The first would host only until its own lease lapsed.
func TestLeaderElectedAfterACutYieldsOnlyOnceItHasMetAMajority(t *testing.T) {
	var cut atomic.Pointer[time.Time]
	config := three
	config.Tune = func(c *replication.Config) {
		c.LeaseAge = func() time.Duration {
			if at := cut.Load(); at != nil {
				return time.Since(*at)
			}
			return 3 * time.Second // as over slow links
		}
	}
	inWorld(t, config, func(t *testing.T, w *world) {
		first, second := w.Nodes[0], w.Nodes[1]
		w.set(w.Prefer(first, rig.Shard), 1, []byte("before"))
		cut.Store(new(time.Now()))
		time.Sleep(time.Second)
		first.Store.HandOver(rig.Shard, second.ID)
		_, l := w.Leader(rig.Shard, second)
		if time.Sleep(3 * time.Second); l.Over() {
			t.Fatal("it has yielded within the cut")
		}
		cut.Store(nil)
		if time.Sleep(time.Second); first.Lead(rig.Shard) == nil {
			t.Error("it has not yielded after the heal")
		}
	})
}

func TestTransfereeDoesNotHostForTheLastMomentOfItsLease(t *testing.T) {
	var ending atomic.Bool
	config := three
	config.Tune = func(c *replication.Config) { c.LeaseEnding = ending.Load }
	inWorld(t, config, func(t *testing.T, w *world) {
		first, transferee := w.Nodes[0], w.Nodes[1]
		l := w.Prefer(first, rig.Shard)
		ending.Store(true)
		time.Sleep(time.Second)
		w.set(l, 1, []byte("a host goes on to the end of its lease"))

		first.Store.HandOver(rig.Shard, transferee.ID)
		time.Sleep(250 * time.Millisecond)
		if leader := transferee.Store.Replicas()[0].Leader; leader != transferee.ID || transferee.Lead(rig.Shard) != nil {
			t.Fatalf("%v leads, and the transferee has the Lead %p", leader, transferee.Lead(rig.Shard))
		}
		ending.Store(false)
		if time.Sleep(150 * time.Millisecond); transferee.Lead(rig.Shard) == nil {
			t.Error("it does not host, although its lease was renewed")
		}
	})
}

// leaseless is gossip in which only those that have a lease are fit and willing.
type leaseless struct {
	replication.Advisor
	self   ident.Node
	leased *atomic.Pointer[func(ident.Node) bool] // nil while all have one
}

func (l leaseless) Fit() bool { return l.Willing(l.self) }

func (l leaseless) Willing(n ident.Node) bool {
	leased := l.leased.Load()
	return leased == nil || (*leased)(n)
}

// A leader with no lease and no transferee stops beating. After the heal it is the first to have a lease again.
func TestLeaderThatResumesAfterAHealIsNotTakenForStale(t *testing.T) { resumeAfterAHeal(t, 0) }

// On a slow network a leader does not beat early just because it is out of touch.
func TestLeaderThatResumesOnASlowNetworkBeatsAtOnce(t *testing.T) {
	resumeAfterAHeal(t, 300*time.Millisecond)
}

func resumeAfterAHeal(t *testing.T, roundTrip time.Duration) {
	for phase := range 5 { // the ticks of a beat
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			var leased atomic.Pointer[func(ident.Node) bool]
			config := three
			config.RoundTrip = func() time.Duration { return roundTrip }
			config.Tune = func(c *replication.Config) { c.Advisor = leaseless{c.Advisor, c.Disk.Node(), &leased} }
			inWorld(t, config, func(t *testing.T, w *world) {
				leader := w.Nodes[0]
				w.set(w.Prefer(leader, rig.Shard), 1, []byte("before"))
				time.Sleep(2 * time.Second)
				leased.Store(new(func(ident.Node) bool { return false }))
				time.Sleep(20*time.Second + time.Duration(phase)*100*time.Millisecond)

				leased.Store(new(func(n ident.Node) bool { return n == leader.ID }))
				_, l := w.Leader(rig.Shard, leader)
				w.set(l, 2, []byte("after"))
				leased.Store(nil)
				if time.Sleep(5 * time.Second); l.Over() {
					t.Error("its followers have deposed it")
				}
			})
		})
	}
}

// Its lease comes and goes, so it forgets its followers' replies again and again. Those that still come are seconds old.
func TestLeaderThatKeepsResumingOverASlowLinkIsDeposed(t *testing.T) {
	for _, inward := range []bool{false, true} {
		t.Run(fmt.Sprint("inward=", inward), func(t *testing.T) {
			var leased atomic.Pointer[func(ident.Node) bool]
			var first atomic.Uint64
			config := three
			config.Tune = func(c *replication.Config) {
				if first.CompareAndSwap(0, uint64(c.Disk.Node())) { // only its gossip fails
					c.Advisor = leaseless{c.Advisor, c.Disk.Node(), &leased}
				}
			}
			inWorld(t, config, func(t *testing.T, w *world) {
				leader, others := w.Nodes[0], w.Nodes[1:]
				w.set(w.Prefer(leader, rig.Shard), 1, []byte("before"))
				from, to := []string{leader.IP}, []string{others[0].IP, others[1].IP}
				if inward {
					from, to = to, from
				}
				w.Net.Degrade(from, to, memnet.Conditions{Delay: 6 * time.Second})
				began := time.Now()
				leased.Store(new(func(ident.Node) bool { return time.Since(began)%(600*time.Millisecond) > 300*time.Millisecond }))
				_, l := w.Leader(rig.Shard, others...)
				w.set(l, 2, []byte("after"))
				if took := time.Since(began); took > 15*time.Second {
					t.Errorf("the shard had no host for %v", took)
				}
			})
		})
	}
}
