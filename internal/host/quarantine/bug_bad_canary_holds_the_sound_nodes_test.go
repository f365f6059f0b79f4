package quarantine

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/env"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
)

// Peers tell of crashes in a handler, each of another call. Zero is an executable that is unknown.
func TestBugBadCanaryHoldsTheSoundNodes(t *testing.T) {
	const own, canary = 1, 2
	for name, c := range map[string]struct {
		executables []uint64
		held        bool
	}{
		"only the canary crashes": {[]uint64{canary, canary, canary, canary}, false},
		"this program crashes":    {[]uint64{own, own, own}, true},
		"both, this one first":    {[]uint64{own, canary, canary}, true},
		"both, this one last":     {[]uint64{canary, canary, own}, true},
		"an earlier release":      {[]uint64{0, 0, 0}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := Open(Config{Env: env.System(slog.New(slog.DiscardHandler)), Executable: own})
			defer q.Close()
			for i, executable := range c.executables {
				time.Sleep(time.Second)
				d := crashedIn(call(uint64(i)))
				d.Executable = executable
				q.merge(codec.Encode(&pb.History{Deaths: []*pb.Death{d}}))
			}
			if why := q.suspects.holds(call(100).id(), time.Now()); (why != nil) != c.held {
				t.Errorf("%s: a new call's hold is %v", name, why)
			}
		})
	}
}
