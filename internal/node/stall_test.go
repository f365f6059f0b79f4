package node

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestStallDetector(t *testing.T) {
	// Each letter is a sample: work waits, nothing waits, or work waits and some was done.
	const waits, idle, commits = "w", ".", "c"
	times := strings.Repeat
	for name, c := range map[string]struct {
		samples string
		stalled bool
	}{
		"idle":                  {times(idle, 100), false},
		"busy":                  {times(commits, 100), false},
		"slow":                  {times(times(waits, stallSamples-1)+commits, 10), false},
		"stopped":               {times(waits, stallSamples), true},
		"going again":           {times(waits, stallSamples) + commits, false},
		"passed round":          {times(waits+times(idle, 10), stallSamples), true},
		"passed round slowly":   {times(times(idle, 30)+waits, stallSamples), true},
		"gone to another node":  {times(waits, stallSamples) + times(idle, stallSamples), false},
		"idle, and then a send": {times(idle, 100) + waits, false},
	} {
		var done uint64
		var sample string
		d := stallDetector{progress: func(tell func(ident.Shard, uint64, bool)) { tell(1, done, sample != idle) }}
		stalled := d.sample()
		for sample = range strings.SplitSeq(c.samples, "") {
			if sample == commits {
				done++
			}
			stalled = d.sample()
		}
		if len(stalled) > 0 != c.stalled {
			t.Errorf("%s: stalled are %v", name, stalled)
		}
	}
}
