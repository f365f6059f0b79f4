package journal_test

import (
	"fmt"
	"testing"
	"time"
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
