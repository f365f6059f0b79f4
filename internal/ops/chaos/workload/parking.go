package workload

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

const clerks = 4

func (w *Workload) desk(role string, i int) string { return fmt.Sprintf("w%d-%s-%d", w.Seed, role, i) }

// clerk has two desks. It forwards a letter that jams and some behind it, and plays
// the operator until all have had their turns. With one jam at a time, it knows which
// letter a new entry in the list of parked messages must be.
func (j *job) clerk(ctx context.Context, i int) {
	from, to := "desk/"+j.desk("from", i), "desk/"+j.desk("to", i)
	letters := map[string]string{} // their names, by the ids that they were parked under
	var due ident.Position         // where the receiver will be once all is through
	forward := func(byTimer bool, untilMs int64) (name string) {
		s := checker.Send{Exchange: checker.Exchange{Actor: from}, ID: j.id(), Message: checker.Forward}
		s.Body = checker.Body{Name: s.ID, UntilMs: untilMs, To: j.desk("to", i)}
		if due++; byTimer {
			s.Actor, s.Body.To = to, ""
			due++
		}
		j.deliver(j.rand, s)
		return s.ID
	}

	for ctx.Err() == nil {
		untilMs := int64(math.MaxInt64)     // only a skip gets rid of it
		if due > 0 && j.rand.IntN(2) == 0 { // not the first, so that every run parks something
			untilMs = time.Now().Add(j.upTo(5*time.Second) + j.upTo(15*time.Second)).UnixMilli()
		}
		jam := forward(j.rand.IntN(3) == 0, untilMs)
		for range j.rand.IntN(3) {
			forward(false, 0)
		}
		for j.readState(j.working, j.anyNode(j.rand), to).Position < due {
			if !sleep(j.working, j.upTo(time.Second)) {
				return
			}
			for _, found := range j.listParked(j.anyNode(j.rand), to) {
				if letters[found.id] == "" {
					letters[found.id] = jam
				}
				j.Recorder.Intervention(checker.Intervention{Exchange: found.Exchange, Action: checker.List, Letter: letters[found.id]})
				j.operate(to, found.id, letters[found.id])
			}
		}
	}
}

// sighting is a parked message, and the request that listed it.
type sighting struct {
	checker.Exchange
	id string
}

func (w *Workload) listParked(node Node, actor string) (found []sighting) {
	for after, more := "", true; more; more = after != "" {
		call := w.Recorder.Now()
		a := w.request(w.working, node.URL+"/v1/parked?after="+url.QueryEscape(after), http.Header{}, nil, patience)
		for _, m := range a.Messages {
			if m.Actor == actor {
				found = append(found, sighting{a.exchange(actor, node, call, w.Recorder.Now()), m.ID})
			}
		}
		after = a.Next
	}
	return found
}

// operate races a few orders about one parked message.
func (j *job) operate(actor, id, letter string) {
	var all sync.WaitGroup
	for range j.rand.IntN(4) {
		node, action := j.anyNode(j.rand), checker.Retry
		if j.rand.IntN(4) == 0 {
			action = checker.Skip
		}
		all.Go(func() {
			call := j.Recorder.Now()
			a := j.request(j.working, node.URL+"/v1/parked/"+string(action), http.Header{}, encode(api.Unpark{Actor: actor, ID: id}), patience)
			j.Recorder.Intervention(checker.Intervention{Exchange: a.exchange(actor, node, call, j.Recorder.Now()), Action: action, Letter: letter, Token: a.Token})
		})
	}
	all.Wait()
}
