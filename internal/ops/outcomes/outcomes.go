// Package outcomes counts what each of a program's handlers does, and how long it takes.
//
// The labels are the program's own types and messages, so no client can add a series. A node also remembers the counts
// of the build that it ran before. That is what shows a release to refuse more than the last, with no Prometheus to ask.
package outcomes

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
)

const (
	// deployedFor is how long a build is compared with the one before.
	deployedFor = 24 * time.Hour
	// refusedMailFor is how long refused mail is reported.
	refusedMailFor = time.Hour
)

// bounds are those of the histogram's buckets. They are few, since each handler has them all.
var bounds = [...]time.Duration{time.Millisecond, 10 * time.Millisecond, 100 * time.Millisecond, time.Second}

// firstSlow is the first bucket of [api.HandlerCounts.SlowRuns].
const firstSlow = 3

// Handler counts for one. A nil Handler counts nothing.
type Handler struct {
	actorType, message string

	applied, refused, failed, refusedMail atomic.Int64
	runs                                  [len(bounds) + 1]atomic.Int64
	runNs                                 atomic.Int64

	mu   sync.Mutex
	mail refusedMail
}

// refusedMail is how much has been refused without a break of [refusedMailFor].
type refusedMail struct{ Count, LastMs int64 }

func (r refusedMail) asOf(now time.Time) refusedMail {
	if now.Sub(time.UnixMilli(r.LastMs)) > refusedMailFor {
		return refusedMail{}
	}
	return r
}

// Ran notes the time of a run, whatever came of it.
func (h *Handler) Ran(took time.Duration) {
	if h == nil {
		return
	}
	bucket := 0
	for bucket < len(bounds) && took > bounds[bucket] {
		bucket++
	}
	h.runs[bucket].Add(1)
	h.runNs.Add(int64(took))
}

// Applied counts a turn that applied its message.
func (h *Handler) Applied() {
	if h != nil {
		h.applied.Add(1)
	}
}

// Failed counts a run that came to no turn.
func (h *Handler) Failed() {
	if h != nil {
		h.failed.Add(1)
	}
}

// Refused counts a turn that refused its message. The sender of mail is not told.
func (h *Handler) Refused(mail bool, now time.Time) {
	if h == nil {
		return
	}
	h.refused.Add(1)
	if mail {
		h.refusedMail.Add(1)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.mail = refusedMail{h.mail.asOf(now).Count + 1, now.UnixMilli()}
	}
}

// counts are since the node started.
func (h *Handler) counts() api.HandlerCounts {
	c := api.HandlerCounts{
		Applied: h.applied.Load(), Refused: h.refused.Load(), Failed: h.failed.Load(),
		RefusedMail: h.refusedMail.Load(), RunNs: h.runNs.Load(),
	}
	for bucket := range h.runs {
		runs := h.runs[bucket].Load()
		c.Runs += runs
		if bucket >= firstSlow {
			c.SlowRuns += runs
		}
	}
	return c
}

func (h *Handler) lateMail(now time.Time) refusedMail {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.mail.asOf(now)
}

// Config is what a [Table] needs.
type Config struct {
	Env   env.Env
	Types app.Registry
	// Build tells the program from its other releases. Unless it is zero, the counts are kept in File.
	Build uint64
	File  string
}

// Table has a node's handlers.
type Table struct {
	Config
	handlers map[string]*Handler // by type/message
	past     record              // as of the node's start
}

// Open reads what the node has counted before, if it can, and registers the metrics.
func Open(c Config) *Table {
	t := &Table{Config: c, handlers: map[string]*Handler{}, past: load(c).carriedTo(c.Build, c.Env.Now())}
	for _, typ := range c.Types {
		for message := range typ.Handlers {
			name := typ.Name + "/" + message
			t.handlers[name] = &Handler{actorType: typ.Name, message: message, mail: t.past.Mail[name]}
		}
	}
	c.Env.Metrics.MustRegister(collector{t})
	return t
}

// Of finds a handler. It is nil if the program has none, or if the table is nil.
func (t *Table) Of(actorType, message string) *Handler {
	if t == nil {
		return nil
	}
	return t.handlers[actorType+"/"+message]
}

// Report lists the handlers that have anything to show, by name. It leaves out the rates.
func (t *Table) Report() (list []api.Handler) {
	now := t.Env.Now()
	for _, name := range slices.Sorted(maps.Keys(t.handlers)) {
		h := t.handlers[name]
		mail := h.lateMail(now)
		shown := api.Handler{
			Type: h.actorType, Message: h.message, Total: t.past.Counts[name].Plus(h.counts(), 1),
			RefusedMail: mail.Count, LastRefusedMailMs: mail.LastMs,
		}
		if t.past.Before != nil && now.Sub(time.UnixMilli(t.past.SinceMs)) < deployedFor {
			shown.Deployed, shown.Before = shown.Total, t.past.Before[name]
		}
		if cmp.Or(shown.Total, shown.Before) != (api.HandlerCounts{}) || mail.Count > 0 {
			list = append(list, shown)
		}
	}
	return list
}
