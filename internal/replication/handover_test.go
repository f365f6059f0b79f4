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

// The transferee must catch up, and then sync its term. Together that outlasts Raft's time for a hand-over.
func TestBugHandOverTimesOutBeforeTransfereeAsks(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for _, sync := range []time.Duration{900 * time.Millisecond, 1300 * time.Millisecond} {
			t.Run(fmt.Sprintf("%d replicas, %v", replicas, sync), func(t *testing.T) {
				inWorld(t, rig.Config{Nodes: replicas, Replicas: replicas}, func(t *testing.T, w *world) {
					old, transferee := w.Nodes[0], w.Nodes[1]
					l := w.Prefer(old, rig.Shard)
					time.Sleep(time.Second)
					term := statusOf(old, rig.Shard).Term
					w.each(func(n *rig.Node) { n.DelaySyncs(sync) })
					l.Propose(append(cellKey(1), "last"...), func(any, error) {})
					old.Store.HandOver(rig.Shard, transferee.ID)

					if next, _ := w.Leader(rig.Shard); next != transferee || statusOf(next, rig.Shard).Term != term+1 {
						t.Errorf("%s goes on in term %d, though %s was told to take over in term %d", next.IP, statusOf(next, rig.Shard).Term, transferee.IP, term)
					}
				})
			})
		}
	}
}

func TestHandOverEndsThoughItsTransfereeNeverAsks(t *testing.T) {
	for name, c := range map[string]struct {
		fail   func(w *world, transferee *rig.Node)
		within time.Duration
	}{
		"killed":  {func(_ *world, transferee *rig.Node) { transferee.Crash() }, 2 * time.Second},
		"cut off": {(*world).Isolate, 4500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, three, func(t *testing.T, w *world) {
				old, transferee := w.Nodes[0], w.Nodes[1]
				w.Prefer(old, rig.Shard)
				time.Sleep(time.Second)
				c.fail(w, transferee)
				began := time.Now()
				old.Store.HandOver(rig.Shard, transferee.ID)
				if w.Leader(rig.Shard, old); time.Since(began) > c.within {
					t.Errorf("the shard stood still for %v", time.Since(began))
				}
			})
		})
	}
}

// The preferred replica of five reaches only the leader. It keeps up, and can never be elected.
func TestBugHandOverToUnelectableReplicaForEver(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 5, Replicas: 5}, func(t *testing.T, w *world) {
		preferred := w.Nodes[0]
		w.Prefer(preferred, rig.Shard)
		w.Isolate(preferred)
		time.Sleep(5 * time.Second)
		leader, _ := w.Leader(rig.Shard)
		w.Net.Heal()
		for _, n := range w.Nodes[1:] {
			if n != leader {
				w.Net.Cut([]string{preferred.IP}, []string{n.IP})
			}
		}

		var longest time.Duration
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
			_, l := w.Leader(rig.Shard)
			since := time.Now()
			select {
			case <-l.Done():
			case <-time.After(20 * time.Second):
			}
			longest = max(longest, time.Since(since))
		}
		if longest < 15*time.Second {
			t.Errorf("in a minute, no lead lasted over %v", longest)
		}

		w.Net.Heal()
		time.Sleep(90 * time.Second)
		if n, _ := w.Leader(rig.Shard); n != preferred {
			t.Error("the shard has not gone back")
		}
	})
}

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

// A follower's window counts the bytes of entries, and a small turn on a large state is a tiny entry that is dear to
// apply. So a node that is back soon has the whole log and counts as caught up (doubt.go, farBehind), with thousands of
// turns still to apply. If the leader dies then, it campaigns first however much it has to replay (election.go, campaign),
// and the shard waits for all of that, while the replica that has applied everything stands by.

// largeStateCells takes as long for a command as a disk of 100 MB/s does for a state of 1 MB.
type largeStateCells struct{ cells }

func (c largeStateCells) Apply(tx *replication.Tx, command []byte) (any, error) {
	time.Sleep(10 * time.Millisecond)
	return c.cells.Apply(tx, command)
}

func TestBugSuccessorReplaysBacklog(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.Actors = largeStateCells{} }}
	inWorld(t, config, func(t *testing.T, w *world) {
		returner, leader, other := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		returner.Crash()
		for i := range 3000 { // a minute of turns, each about as large in the log as a real one
			w.set(l, ident.Slice(1+i%4), make([]byte, 120))
			time.Sleep(10 * time.Millisecond)
		}

		returner.Restart()
		returner.Store.Doubt()
		for began := time.Now(); !returner.Store.CaughtUp(); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 10*time.Minute {
				t.Fatal("it never caught up")
			}
		}
		r := returner.Store.Replicas()[0]

		leader.Crash()
		began := time.Now()
		for returner.Lead(rig.Shard) == nil && other.Lead(rig.Shard) == nil && time.Since(began) < 10*time.Minute {
			time.Sleep(100 * time.Millisecond)
		}
		if took := time.Since(began); took > 15*time.Second {
			t.Errorf("a node said that it had caught up, with %d entries to apply; when the leader died, the shard had none for %v", r.LastIndex-r.Applied, took)
		}
	})
}

// A leader can die while a replica has much to apply.
func TestLeaderWithABacklogHandsOver(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.Actors = largeStateCells{} }}
	inWorld(t, config, func(t *testing.T, w *world) {
		returner, leader, other := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		returner.Crash()
		for i := range 3000 {
			w.set(l, ident.Slice(1+i%4), make([]byte, 120))
		}
		returner.Restart()
		w.Await("the whole log", func() bool { return returner.Store.Replicas()[0].LastIndex == leader.Store.Replicas()[0].LastIndex })
		if time.Sleep(2 * time.Second); returner.Store.CaughtUp() {
			t.Error("it has caught up, with most of its log still to apply")
		}

		leader.Crash()
		began := time.Now()
		for returner.Lead(rig.Shard) == nil && other.Lead(rig.Shard) == nil && time.Since(began) < time.Minute {
			time.Sleep(100 * time.Millisecond)
		}
		if took := time.Since(began); took > 2500*time.Millisecond { // a leader that applies late hands over too, but only after 3 s
			t.Errorf("the shard had no leader for %v", took)
		}
	})
}
