package host_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// Mail is parked behind a gap, and pays once a release lets it through. A recovery goes back to when it was parked.
// Its retry then calls under another key, which the operator cannot know.
func TestCallOfRevivedMailDoesNotLeaveUnderAnotherKey(t *testing.T) {
	inStory(t, func(s *story) {
		var held atomic.Bool
		synctest.Wait()
		s.host.Load().CallHold = func(replication.Descriptor) journal.CallHold { return journal.CallHold{Held: held.Load()} }
		s.set("a: lost; c: later>tick; tick: y; y: pay")
		beforeTheGap := s.copyOf(ledger)
		s.play("a")
		s.recover(beforeTheGap)
		s.play("c")
		s.wantParked(1)
		whileParked := s.copyOf(ledger)
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		s.judge(func(string) bool { return false }) // unless the release has applied it
		if s.payments() != 1 {
			t.Fatal("the lost turn has not paid")
		}

		held.Store(true)
		s.recover(whileParked)
		time.Sleep(time.Minute)
		s.Must(s.unpark(s.wantParked(1)[0], false).err)
		s.want("after the retry", "y")
		held.Store(false)
		time.Sleep(time.Minute)
		if s.payments() != 1 {
			t.Fatalf("one payment has %d keys", s.payments())
		} else if call := s.wantParked(1)[0]; call.Doubt != api.KeyMayDiffer {
			t.Errorf("the call is parked as %+v", call)
		}
	})
}
