package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
)

func TestHandshakeHasLongerOnlyWhileOthersAreSlowToo(t *testing.T) {
	const crowd, laggard = 8, 50
	for name, story := range map[string]struct {
		others, since, lag time.Duration // what the others' took, how long ago, and what this one would
		failsAfter         time.Duration
	}{
		"alone":                {lag: 2 * time.Second, failsAfter: greetTimeout},
		"in a crowd":           {others: 600 * time.Millisecond, lag: 2 * time.Second},
		"long after the crowd": {others: 600 * time.Millisecond, since: 2 * greetingsLife, lag: 2 * time.Second, failsAfter: greetTimeout},
		"but not for ever":     {others: 1100 * time.Millisecond, lag: time.Minute, failsAfter: slowestGreeting},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := memnet.New(1)
				a := startNode(t, network, 1)
				busy := func(id ident.Node, d time.Duration) {
					ip := startNode(t, network, id).ip
					network.Freeze(ip)
					t.Cleanup(func() { network.Thaw(ip) })
					time.AfterFunc(d, func() { network.Thaw(ip) })
				}
				for id := ident.Node(2); id < 2+crowd; id++ {
					busy(id, story.others)
					a.wantCall(t, id, kindEcho)
				}
				time.Sleep(story.since)

				busy(laggard, story.lag)
				if story.failsAfter == 0 {
					a.wantCall(t, laggard, kindEcho)
					return
				}
				began := time.Now()
				a.wantCall(t, laggard, kindEcho, ErrNotSent, errNoGreeting)
				if took := time.Since(began).Round(tick); took != story.failsAfter {
					t.Errorf("gave up after %v, want %v", took, story.failsAfter)
				}
			})
		})
	}
}
