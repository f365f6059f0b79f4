package router

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
)

func TestOnlyAHostThatCannotLookBackRefusesALateStart(t *testing.T) {
	earlier := &pb.FeedPage{Bounds: &pb.FeedBounds{Next: 9}}
	for _, c := range []struct {
		page    *pb.FeedPage
		ago     time.Duration
		next    uint64
		refused bool
	}{
		{&pb.FeedPage{Next: 7}, 3 * time.Second, 7, false},
		{&pb.FeedPage{}, 3 * time.Second, 0, false},
		{earlier, 200 * time.Millisecond, 0, false},
		{earlier, time.Second, 0, true},
	} {
		if next, err := nextAgoIn(c.page, c.ago); next != c.next || api.HasCode(err, api.CodeUnavailable) != c.refused {
			t.Errorf("after %v, the answer %v gives %d and %v", c.ago, c.page, next, err)
		}
	}
}
