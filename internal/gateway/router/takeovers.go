package router

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// announceFor is how long a takeover is news. By then the requests to the old host have timed out.
const announceFor = 2 * time.Second

// takeovers is what this node tells its clients of the shards that it hosts. See [api.HeaderHosting].
type takeovers struct {
	shards []takeover // the latest first
	news   atomic.Pointer[news]
}

type takeover struct {
	api.Hosted
	at time.Time
}

// news is headers that are ready to send.
type news struct {
	all, recent string
	until       time.Time // when nothing is recent any more
}

// note takes in what a node hosts now.
func (t *takeovers) note(node string, hosted []api.Hosted, now time.Time) {
	since := make(map[api.Hosted]time.Time, len(t.shards))
	for _, s := range t.shards {
		since[s.Hosted] = s.at
	}
	t.shards = t.shards[:0]
	for _, h := range hosted {
		at, known := since[h]
		if !known {
			at = now
		}
		t.shards = append(t.shards, takeover{h, at})
	}
	slices.SortStableFunc(t.shards, func(a, b takeover) int { return b.at.Compare(a.at) })

	all, recent, n := api.Hosting{Node: node}, api.Hosting{Node: node}, new(news)
	for _, s := range t.shards {
		all.Shards = append(all.Shards, s.Hosted)
		if now.Sub(s.at) < announceFor {
			recent.Shards = all.Shards
		}
	}
	if len(t.shards) > 0 {
		n.all, n.recent, n.until = all.String(), recent.String(), t.shards[0].at.Add(announceFor)
	}
	t.news.Store(n)
}

// followHosting keeps r.takeovers up to date.
func (r *Router) followHosting() {
	for {
		_, _, changed := r.Host.Ranges()
		if hosted := r.Host.Hosting(); len(hosted) > 0 {
			r.takeovers.note(r.nameOf(r.Self), hosted, time.Now())
		} else { // there may be no table yet
			r.takeovers.note("", nil, time.Now())
		}
		select {
		case <-changed:
		case <-r.ctx.Done():
			return
		}
	}
}

// Hosting returns an [api.HeaderHosting] with this node's shards, or only with those that it has just taken over.
// It is empty if there are none.
func (r *Router) Hosting(all bool) string {
	switch n := r.takeovers.news.Load(); {
	case n == nil:
		return ""
	case all:
		return n.all
	case time.Now().Before(n.until):
		return n.recent
	}
	return ""
}
