package quarantine

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
)

// A fix is deployed in good order, and then the node is killed. The deaths of the old code stay the old code's.
func TestBugKillAfterTheFixHoldsMendedCode(t *testing.T) {
	file := filepath.Join(t.TempDir(), "quarantine")
	synctest.Test(t, func(t *testing.T) {
		now := func() *pb.Death {
			defer time.Sleep(time.Minute)
			time.Sleep(time.Minute)
			return &pb.Death{TimeMs: time.Now().UnixMilli()}
		}
		open(file)
		before := now()
		q := open(file)
		after := now()
		for range 2 {
			q.recorder.enter(call(1).id())
			if q = open(file); q.suspects.bears(before) || !q.suspects.bears(after) {
				t.Errorf("a death before the deploy counts: %v; one after it: %v", q.suspects.bears(before), q.suspects.bears(after))
			}
		}
	})
}
