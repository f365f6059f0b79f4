package chaos

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

const bucketWidth = 250 * time.Millisecond

// bucket sums up the messages that were acknowledged in one bucketWidth. A
// message's latency runs from its first attempt, so it includes all retries.
type bucket struct {
	acknowledged    int
	median, longest time.Duration
}

func timeline(h *checker.History) []bucket {
	type message struct{ actor, id string }
	type span struct{ sent, acknowledged time.Duration }
	spans := map[message]span{}
	for _, s := range h.Sends {
		m := message{s.Actor, s.ID}
		sp, seen := spans[m]
		if !seen || s.Call < sp.sent {
			sp.sent = s.Call
		}
		if s.Served() && (sp.acknowledged == 0 || s.Return < sp.acknowledged) {
			sp.acknowledged = s.Return
		}
		spans[m] = sp
	}

	var latencies [][]time.Duration
	for _, sp := range spans {
		if sp.acknowledged == 0 {
			continue
		}
		i := int(sp.acknowledged / bucketWidth)
		for len(latencies) <= i {
			latencies = append(latencies, nil)
		}
		latencies[i] = append(latencies[i], sp.acknowledged-sp.sent)
	}
	buckets := make([]bucket, len(latencies))
	for i, l := range latencies {
		if slices.Sort(l); len(l) > 0 {
			buckets[i] = bucket{len(l), l[len(l)/2], l[len(l)-1]}
		}
	}
	return buckets
}
