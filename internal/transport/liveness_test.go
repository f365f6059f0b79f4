package transport

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// TestDetector plays the transcripts in testdata/detector. Run it with -rewrite to renew their output.
//
//	answer trip=DURATION  a probe is answered
//	heard for=DURATION    the peer is heard at every step
//	quiet for=DURATION    and then not at all, until it is heard once more
func TestDetector(t *testing.T) {
	datadriven.Walk(t, "testdata/detector", func(t *testing.T, path string) {
		var d detector
		var now time.Time
		datadriven.RunTest(t, path, func(t *testing.T, td *datadriven.TestData) string {
			var length time.Duration
			if td.Cmd == "answer" {
				td.ScanArgs(t, "trip", &length)
				d.answered(length)
				return "ok"
			}
			td.ScanArgs(t, "for", &length)
			verdict := "alive"
			for range length / step {
				now = now.Add(step)
				d.advance(now, td.Cmd == "heard")
				if d.overdue() >= 1 && verdict == "alive" {
					verdict = fmt.Sprint("silent after ", d.quiet)
				}
			}
			d.advance(now, true)
			return verdict
		})
	})
}

// watching has node 1 watch node 2 for the length of a test, and counts the silences.
func watching(t *testing.T, c memnet.Conditions, test func(_ *memnet.Net, a *testNode, silences *atomic.Int32)) {
	synctest.Test(t, func(t *testing.T) {
		var silences atomic.Int32
		network := memnet.New(1)
		network.SetConditions(c)
		a := startNode(t, network, 1, func(a *Transport) { a.OnSilence(func(ident.Node) { silences.Add(1) }) })
		startNode(t, network, 2)
		go func() {
			for t.Context().Err() == nil {
				a.Watch(2)
				select {
				case <-time.After(tick):
				case <-t.Context().Done():
				}
			}
		}()
		time.Sleep(5 * time.Second)
		test(network, a, &silences)
	})
}

func TestWatchedPeerIsMissedWithinAQuarterSecond(t *testing.T) {
	watching(t, memnet.LAN, func(network *memnet.Net, a *testNode, silences *atomic.Int32) {
		network.Freeze(ipOf(2))
		time.Sleep(140 * time.Millisecond)
		if a.Silent(2) {
			t.Error("silent too soon")
		}
		time.Sleep(110 * time.Millisecond)
		if !a.Silent(2) {
			t.Error("not silent after 250 ms")
		}
		time.Sleep(500 * time.Millisecond)
		network.Thaw(ipOf(2))
		time.Sleep(time.Millisecond)
		if a.Silent(2) || silences.Load() != 1 {
			t.Errorf("after its return: silent %t, with %d silences", a.Silent(2), silences.Load())
		}
	})
}

func TestFarPeerIsNotSilent(t *testing.T) {
	watching(t, memnet.Conditions{Delay: 120 * time.Millisecond}, func(_ *memnet.Net, _ *testNode, silences *atomic.Int32) {
		time.Sleep(time.Minute)
		if n := silences.Load(); n != 0 {
			t.Errorf("%d silences", n)
		}
	})
}

func TestUnwatchedPeerCostsNoProbes(t *testing.T) {
	withPair(t, func(t *testing.T, network *memnet.Net, a, _ *testNode) {
		a.Watch(2)
		time.Sleep(2 * watchFor)
		calls := a.peer(2).calls
		probes := func() uint64 {
			calls.mu.Lock()
			defer calls.mu.Unlock()
			return calls.calls.lastID
		}
		before := probes()
		network.Freeze(ipOf(2))
		time.Sleep(time.Second)
		if probes() != before || before == 0 || a.Silent(2) {
			t.Errorf("%d probes, and then %d; silent: %t", before, probes(), a.Silent(2))
		}
		network.Thaw(ipOf(2))
	})
}

func TestAbandonedCallsEndInDoubt(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, _ *testNode) {
		ended := make(chan error, 2)
		for _, k := range []Kind{kindIgnore, kindEcho} {
			a.Go(2, k, nil, time.Time{}, func(_ []byte, err error) { ended <- err })
		}
		a.Abandon(2, kindIgnore)
		if err := <-ended; !errors.Is(err, ErrAbandoned) || errors.Is(err, ErrNotSent) {
			t.Errorf("the abandoned call: %v", err)
		}
		if err := <-ended; err != nil {
			t.Errorf("a call of another kind: %v", err)
		}
	})
}
