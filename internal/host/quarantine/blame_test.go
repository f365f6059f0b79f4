package quarantine

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
)

// A message that overruns before it kills has been answered, and does not come again to be rehearsed.
func TestOneCrashInAHandlerMakesItsNextMessageASuspect(t *testing.T) {
	deadly, next, bystander := callID{1, 10}, callID{1, 11}, callID{2, 20}
	s, now := newSuspects(), time.Now()
	d := &pb.Death{Id: 1, TimeMs: now.UnixMilli(), Crashed: true, Codes: []uint64{bystander.code, deadly.code}, Calls: []uint64{bystander.call, deadly.call}}
	blame(d, "", fmt.Sprintf(".runSigned({%#x, %#x})", deadly.code, deadly.call))
	s.learn([]*pb.Death{d}, now)
	want := func(what string, id callID, after time.Duration, v verdict) {
		t.Helper()
		if got := s.judge(id, now.Add(after)); got != v {
			t.Errorf("%s: verdict %d, want %d", what, got, v)
		}
	}
	want("the next message", next, time.Minute, suspected)
	want("one for a handler that ran beside it", callID{bystander.code, 21}, 0, trusted)
	want("one long after", next, inquestTime+time.Second, trusted)
	s.begin(now.Add(time.Second), false)
	want("one after a deploy", next, time.Minute, trusted)
}
