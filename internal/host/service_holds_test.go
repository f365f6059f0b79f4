package host

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

func TestTimeUnderTwoHoldsCountsOnce(t *testing.T) {
	restored := journal.CallHold{HoldsMs: []int64{20}, ReleasedMs: 40}
	for _, c := range []struct {
		name     string
		hold     journal.CallHold
		service  []int64
		deadline int64 // of a call that was made at 10, with 50 left
	}{
		{"only the service's", journal.CallHold{}, []int64{20, 30, 65, 75}, 80},
		{"still held", restored, []int64{45}, journal.Never},
		{"the other still held", journal.CallHold{Held: true, HoldsMs: []int64{20}}, []int64{25, 30}, journal.Never},
		{"within", restored, []int64{25, 30}, 80},
		{"overlapping", restored, []int64{30, 50}, 90},
		{"around", restored, []int64{15, 45}, 90},
		{"apart", restored, []int64{50, 55}, 85},
		{"before the call", journal.CallHold{}, []int64{1, 15}, 65},
		{"too late", journal.CallHold{}, []int64{61, 90}, 60},
		{"after one without a date", journal.CallHold{ReleasedMs: 5}, []int64{20, 30}, 70},
	} {
		call := &pb.Timer{Call: &pb.Call{CountedMs: 10, DeadlineMs: 60}}
		if got := joinHolds(c.hold, c.service).DeadlineMs(call); got != c.deadline {
			t.Errorf("%s: the deadline is %d, and not %d", c.name, got, c.deadline)
		}
	}
}
