package membership

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestRoundTripIsThatToAMajority(t *testing.T) {
	const near, far = time.Millisecond, time.Second
	for name, c := range map[string]struct {
		trips []time.Duration
		want  time.Duration
	}{
		"alone":                  {nil, 0},
		"one slow peer":          {[]time.Duration{near, far}, near},
		"only a slow peer":       {[]time.Duration{far}, far},
		"three zones, far apart": {[]time.Duration{near, far, far, far, far}, far},
	} {
		var d distances
		now := instant(0).add(time.Minute)
		d.note(99, now.add(-3*leaseTerm), now.add(-leaseTerm)) // long ago
		for i, trip := range c.trips {
			d.note(ident.Node(i+1), now.add(-trip), now)
		}
		if d.review(now); time.Duration(d.majority.Load()) != c.want {
			t.Errorf("%s: got %v, want %v", name, time.Duration(d.majority.Load()), c.want)
		}
	}
}
