package hostile

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/rogue"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
)

const lookEvery = time.Second

// operator keeps looking at the list of parked messages, notes each of rogue's in its
// trial, and retries or skips it. It is the only one to give orders about those.
type operator struct {
	client *client
	script *script
	rand   *rand.Rand
	files  map[api.Unpark]file // on the messages that it has looked into

	clearing atomic.Bool
}

// file is what the list leaves out about a parked message.
type file struct {
	deed     rogue.Deed
	crash    bool
	outdated bool // its host was too old to run the handler, so a crash may be yet to come
}

func newOperator(c *client, s *script, r *rand.Rand) *operator {
	return &operator{client: c, script: s, rand: r, files: map[api.Unpark]file{}}
}

func (o *operator) run(ctx context.Context) {
	for sleep(ctx, lookEvery) {
		o.look(ctx, pick(o.rand, o.client.nodes...))
	}
}

// clearUp has it skip from now on all that will never work.
func (o *operator) clearUp() { o.clearing.Store(true) }

func (o *operator) look(ctx context.Context, node workload.Node) {
	for after, more := "", true; more; more = after != "" {
		var page api.StuckList
		if o.client.get(ctx, node, "/v1/parked?after="+url.QueryEscape(after), patience, &page) != nil {
			return
		}
		for _, m := range page.Messages {
			if strings.HasPrefix(m.Actor, rogue.Plain+"/") || strings.HasPrefix(m.Actor, rogue.Packed+"/") {
				o.attend(ctx, node, m)
			}
		}
		after = page.Next
	}
}

func (o *operator) attend(ctx context.Context, node workload.Node, m api.Stuck) {
	seen := checker.Sighting{At: o.client.now(), Reason: brief(m.Reason), Outdated: outdated(m.Reason)}
	which := api.Unpark{Actor: m.Actor, ID: m.ID}
	f, known := o.files[which]
	if !known || f.outdated && !seen.Outdated {
		var whole api.Stuck
		query := url.Values{"actor": {m.Actor}, "id": {m.ID}}
		if o.client.get(ctx, node, "/v1/parked/message?"+query.Encode(), patience, &whole) != nil || json.Unmarshal(whole.Body, &f.deed) != nil {
			return
		}
		f.crash, f.outdated = whole.Crash != "", seen.Outdated
		o.files[which] = f
	}
	seen.Crash = f.crash

	var action checker.Action
	o.script.edit(f.deed.Name, func(t *checker.Trial) {
		t.Sightings = append(t.Sightings, seen)
		if action = o.decide(t, f.deed); action == checker.Skip {
			t.Skips++
		}
	})
	if action != "" {
		// The answer does not matter. The journal will show what the order did, and the next look if it did nothing.
		o.client.post(ctx, node, "/v1/parked/"+string(action), http.Header{}, encode(which), patience)
	}
}

// decide leaves alone what an upgrade must release by itself, and keeps a fatal message to the end.
func (o *operator) decide(t *checker.Trial, d rogue.Deed) checker.Action {
	hopeless := t.Fate == checker.Fails
	switch {
	case hopeless && o.clearing.Load():
		return checker.Skip
	case t.Fatal:
		return pick(o.rand, checker.Retry, "", "", "", "", "", "", "")
	case hopeless:
		return pick(o.rand, checker.Retry, checker.Skip)
	case t.Fate == checker.Recovers && d.Fail != rogue.Bug:
		return checker.Retry
	}
	return ""
}
