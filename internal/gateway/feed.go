package gateway

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway/feed"
)

const (
	// maxFeedRequest has room for the cursor of a cluster with a shard for every slice.
	maxFeedRequest = 512 << 10
	// cursorSwelling is how many times larger a cursor is in memory, with a goroutine for some of its shards.
	cursorSwelling = 32
)

// feedRoute serves POST /v1/feed.
type feedRoute struct {
	catalog
	Watchers      int
	watchers      *watchers
	admit         func(x *exchange, bytes int) *api.Error
	feed          *feed.Feed
	turns, actors prometheus.Counter
	waiting       prometheus.Gauge
}

func newFeedRoute(g *Gateway) *feedRoute {
	with := promauto.With(g.Env.Metrics)
	records := with.NewCounterVec(prometheus.CounterOpts{
		Name: "keelhaul_feed_records_total", Help: "Records that this node has given to readers of the feed: turns, and the actors of copies.",
	}, []string{"kind"})
	return &feedRoute{
		catalog: catalog{g.Types}, Watchers: g.Watchers, watchers: &g.watchers, admit: g.admit,
		feed: feed.New(g.Feeds), turns: records.WithLabelValues("turn"), actors: records.WithLabelValues("actor"),
		waiting: with.NewGauge(prometheus.GaugeOpts{Name: "keelhaul_feed_long_polls", Help: "Requests for the feed that are under way and may wait."}),
	}
}

func (f *feedRoute) serve(x *exchange) error {
	q, err := f.query(x)
	if err != nil {
		return err
	}
	// A time-out that the caller has set covers the wait, and the default comes on top of it.
	if left := time.Until(x.work); len(x.r.Header[api.HeaderTimeout]) > 0 {
		q.Wait = min(q.Wait, left-min(left/4, api.DefaultTimeout))
	} else {
		x.work = x.work.Add(q.Wait)
	}
	ctx, cancel := x.workContext()
	defer cancel()
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	if q.Wait > 0 { // it stays, as a watcher does, and is counted among those
		leave, ok := f.watchers.enter(x.caller.Token, f.Watchers, stopWaiting)
		if !ok {
			return api.Errorf(api.CodeOverloaded, "this node has too many watchers and waiting readers; try another, or give it more --memory")
		}
		defer leave()
		f.waiting.Inc()
		defer f.waiting.Dec()
	}
	writers := api.WritersFor(x.r.Header)
	page, err := f.feed.Read(api.WithWriters(ctx, writers), q, waiting.Done())
	if unrecorded, ok := errors.AsType[feed.Unrecorded](err); ok {
		return f.errUnrecorded(unrecorded)
	} else if err != nil {
		return err
	}
	if err := mayRead(x, q.Types); err != nil { // after all waiting, so that it sees no turn that came after its revocation
		return err
	} else if !slices.Equal(q.Keys, x.grant.KeyPrefixes) {
		return api.Errorf(api.CodeForbidden, "the key prefixes of token %q have changed while this request waited", x.grant.Name)
	}
	body := parts{last: strconv.AppendBool([]byte(`{"cursor":"`+page.Cursor+`","caught_up":`), page.CaughtUp)}
	f.addStateVersions(&body, q.Types, q.States())
	if len(page.Actors) > 0 {
		f.actors.Add(body.addRecords("actors", page.Actors))
	}
	f.turns.Add(body.addRecords("turns", page.Turns))
	body.addOutlines(writers)
	x.respondInParts(body, "}\n")
	return nil
}

// addStateVersions lets a reader learn of a Migrate, or of another form, though no actor takes a turn.
func (f *feedRoute) addStateVersions(body *parts, types []string, states bool) {
	versions, forms := map[string]uint32{}, map[string]string{}
	for _, name := range types {
		typ := f.Types[name]
		if typ != nil && typ.MigratesTo != 0 {
			versions[name] = typ.MigratesTo
		}
		if typ != nil && states {
			forms[name] = typ.Form
		}
	}
	addMap(body, `,"state_versions":`, versions)
	addMap(body, `,"state_forms":`, forms)
}

func addMap[V any](body *parts, member string, byType map[string]V) {
	if len(byType) > 0 {
		text, _ := json.Marshal(byType, json.Deterministic(true)) // of names that the program has checked
		body.last = append(append(body.last, member...), text...)
	}
}

// query reads and checks a request, and waits until the node has time for it.
func (f *feedRoute) query(x *exchange) (q feed.Query, err error) {
	if err := x.needRole(api.RoleRead); err != nil {
		return q, err
	} else if err := x.memory.grow(requestCost); err != nil {
		return q, err
	}
	body, bad := x.readBody(maxFeedRequest)
	if bad != nil {
		return q, bad
	} else if err := x.memory.growBulk(cursorSwelling * len(body)); err != nil {
		return q, err
	} else if err := f.admit(x, len(body)); err != nil {
		return q, err
	}
	var request api.FeedRequest
	if err := json.Unmarshal(api.TrimBOM(body), &request, json.RejectUnknownMembers(true)); err != nil {
		return q, invalid(`/v1/feed takes {"types": [TYPE, ...]}, and perhaps "cursor", "part", "start", "states", "limit" and "wait_ms": %.200s`, err)
	} else if err := mayRead(x, request.Types); err != nil {
		return q, err
	}
	return feed.Parse(request, x.grant.KeyPrefixes) // it is for the shards to say which types are fed, whatever this node's build has
}

func mayRead(x *exchange, types []string) *api.Error {
	if err := x.reauthorize(); err != nil {
		return err
	}
	for _, name := range types {
		if err := x.needType(name); err != nil {
			return err
		}
	}
	return x.needRole(api.RoleRead)
}

func (f *feedRoute) errUnrecorded(u feed.Unrecorded) error {
	name := u.Type
	if typ, unknown := f.checkType(name); unknown != nil && !u.Begun {
		return unknown
	} else if !u.Begun && !typ.Feed {
		return invalid("the type %s has no feed; declare one with actor.Feed", name)
	}
	return api.Errorf(api.CodeUnavailable, "some shards have not begun the feed of %s, since their hosts run a build that does not declare it; finish the deploy, and retry", name)
}

// addRecords adds a member that lists them, and returns their number.
func (p *parts) addRecords(name string, records []api.FeedRecords) (count float64) {
	p.last = append(p.last, `,"`+name+`":[`...)
	for i, r := range records {
		if i > 0 {
			p.last = append(p.last, ',')
		}
		p.addJSON(r.JSON)
		count += float64(r.Count)
	}
	p.last = append(p.last, ']')
	return count
}
