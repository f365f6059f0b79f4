package checker

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// History is everything that was seen of a cluster from the outside. Its times
// are offsets from Began on the observer's monotonic clock.
type History struct {
	Setting
	Sends         []Send
	Reads         []Read
	Faults        []Fault
	Finals        []Final
	Debits        []Debit
	Holds         []Hold
	Watches       []Watch
	Readings      []Reading
	Searches      []Search
	Interventions []Intervention
	Glimpses      []Glimpse
	Trials        []Trial
	Audits        []Audit
	Condemnations []Condemnation
}

// Setting is what holds for a whole history.
type Setting struct {
	Began time.Time `json:"began"`
	// ClockError bounds how far any node's wall clock strays from the
	// observer's. It widens only the checks that compare the two.
	ClockError time.Duration `json:"clock_error,omitzero"`
	// Workflows says that the load had calls and asks, whose checks then run too.
	Workflows bool `json:"workflows,omitzero"`
	// Probes says the same of watchers, and Desks of messages that get parked.
	Probes bool `json:"probes,omitzero"`
	Desks  bool `json:"desks,omitzero"`
	// Feed says that readers followed the feed.
	Feed bool `json:"feed,omitzero"`
	// Indexes says that they queried indexes.
	Indexes bool `json:"indexes,omitzero"`
	// Hostile says that the hostile workload ran too.
	Hostile bool `json:"hostile,omitzero"`
	// Erasing says that actors were erased.
	Erasing bool `json:"erasing,omitzero"`
}

// exercises reports whether the load was meant to give a check something to check.
func (s Setting) exercises(check Name) bool {
	switch check {
	case Calls, Asks:
		return s.Workflows
	case Watches:
		return s.Probes
	case Feed:
		return s.Feed
	case Indexes:
		return s.Indexes
	case Parking:
		return s.Desks
	case Erasure:
		return s.Erasing
	case Statuses, Fates, ReadBack, Blame, Deaths, Neighbours, HealthyDisks:
		return s.Hostile
	}
	return true
}

// Exchange is one request to one node, and how it ended.
type Exchange struct {
	Actor  string        `json:"actor"` // "type/key"
	Node   string        `json:"node"`
	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`
	Status int           `json:"status"` // zero if no answer came
	Code   api.Code      `json:"code,omitzero"`
	// Position is that of the turn, or the state, that the answer showed.
	Position ident.Position `json:"position,omitzero"`
}

// Served reports whether the answer came from the actor: a reply, a refusal or a state.
func (e *Exchange) Served() bool {
	return e.Status == http.StatusOK || e.Status == http.StatusUnprocessableEntity
}

// Uncertain reports whether the request may or may not have taken effect.
func (e *Exchange) Uncertain() bool {
	return e.Status == 0 || e.Status == http.StatusServiceUnavailable
}

// Send is one attempt to send a message. A retry is another Send with the same ID.
type Send struct {
	Exchange
	ID      string `json:"id"`
	After   string `json:"after,omitzero"`
	Message string `json:"message"`
	Body    Body   `json:"body"`

	Token     ident.Token `json:"token,omitzero"`
	Duplicate bool        `json:"duplicate,omitzero"`
	Events    int64       `json:"events,omitzero"` // the reply
}

// Read is one attempt to read an actor's state or, if Turns is set, a page of
// its journal that ends at Position.
type Read struct {
	Exchange
	State State  `json:"state,omitzero"`
	Turns []Turn `json:"turns,omitzero"`
}

// Turn is an entry of an actor's journal, as the history route gives it.
type Turn struct {
	Position ident.Position `json:"position"`
	Token    ident.Token    `json:"token"`
	Node     string         `json:"node"`
	TimeMs   int64          `json:"time_ms"`
	Message  string         `json:"message"`
	Body     Body           `json:"body"`
	Outcome  api.Outcome    `json:"outcome"`
	ID       string         `json:"id,omitzero"`
	From     string         `json:"from,omitzero"`
	Timer    string         `json:"timer,omitzero"`
	Exchange string         `json:"exchange,omitzero"`
	Result   Ending         `json:"result,omitzero"`
}

// Final is an actor as it stood once the faults were healed and all work had drained.
type Final struct {
	Actor    string         `json:"actor"`
	At       time.Duration  `json:"at"`
	Position ident.Position `json:"position"`
	State    State          `json:"state"`
	Turns    []Turn         `json:"turns"`
}

// Fault is something that was done to the cluster, with what the promises
// expect of it. Start is taken once the fault is in force, and End just before
// it is undone.
type Fault struct {
	Kind   string        `json:"kind"` // for people; no check reads it
	Detail string        `json:"detail,omitzero"`
	Nodes  []string      `json:"nodes"`
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`

	// Minority lists the nodes that had no two-way contact with a majority throughout.
	Minority []string `json:"minority,omitzero"`
	// Outage says that some actors could not work until End, by no fault of the
	// system: a majority of the nodes, or of a journal's replicas, was out of reach.
	Outage bool `json:"outage,omitzero"`
	// Spared are the actors that had no need to wait. The fault excuses nothing that involves only them.
	Spared []ident.Range `json:"spared,omitzero"`
	// LostDisk says that Nodes came back at End with an empty, old or damaged disk.
	LostDisk bool `json:"lost_disk,omitzero"`
	// Slack is how much longer a slow disk lets the cluster take to be whole after that.
	Slack time.Duration `json:"slack,omitzero"`
	// Upgrade says that Nodes came back at End with a newer program.
	Upgrade bool `json:"upgrade,omitzero"`
	// Culprit, if Nodes died of a message, is the name of that [Trial].
	Culprit string `json:"culprit,omitzero"`
	// Whole is when every node was next seen ready and every replica in place.
	// It is zero if nobody watched for that.
	Whole time.Duration `json:"whole,omitzero"`
}

// Recorder builds a history. It is safe for concurrent use.
type Recorder struct {
	began time.Time

	mu      sync.Mutex
	history History
}

// NewRecorder begins a history now.
func NewRecorder() *Recorder {
	now := time.Now()
	return &Recorder{began: now, history: History{Setting: Setting{Began: now}}}
}

// Now reads the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// Send records an attempt to send.
func (r *Recorder) Send(s Send) { record(r, &r.history.Sends, s) }

// Read records an attempt to read.
func (r *Recorder) Read(read Read) { record(r, &r.history.Reads, read) }

// Watch records a stream that has ended.
func (r *Recorder) Watch(w Watch) { record(r, &r.history.Watches, w) }

// Intervention records an operator's request.
func (r *Recorder) Intervention(o Intervention) { record(r, &r.history.Interventions, o) }

// Hold records a hold that has been released.
func (r *Recorder) Hold(h Hold) { record(r, &r.history.Holds, h) }

// Fault records a fault that has ended.
func (r *Recorder) Fault(f Fault) { record(r, &r.history.Faults, f) }

// Final records an actor's last state and whole journal.
func (r *Recorder) Final(f Final) { record(r, &r.history.Finals, f) }

// Workflows records that the load had calls and asks, and all that the payment provider got.
func (r *Recorder) Workflows(debits []Debit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Workflows, r.history.Debits = true, debits
}

// Extras records whether the load had probes, and desks.
func (r *Recorder) Extras(probes, desks bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Probes, r.history.Desks = probes, desks
}

// Hostile records all of a hostile workload, once that has settled.
func (r *Recorder) Hostile(trials []Trial, audits []Audit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Hostile, r.history.Trials, r.history.Audits = true, trials, audits
}

// Condemnation records that a node gave up its disk.
func (r *Recorder) Condemnation(c Condemnation) { record(r, &r.history.Condemnations, c) }

func record[T any](r *Recorder, list *[]T, item T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, item)
}

// History returns what has been recorded so far.
func (r *Recorder) History() *History {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.history
	h.Sends, h.Reads = slices.Clip(h.Sends), slices.Clip(h.Reads)
	h.Faults, h.Finals = slices.Clip(h.Faults), slices.Clip(h.Finals)
	h.Watches, h.Interventions = slices.Clip(h.Watches), slices.Clip(h.Interventions)
	h.Condemnations, h.Holds = slices.Clip(h.Condemnations), slices.Clip(h.Holds)
	return &h
}

// offset places a node's wall time on the history's clock, to within ClockError.
func (s Setting) offset(unixMs int64) time.Duration {
	return time.UnixMilli(unixMs).Sub(s.Began)
}

// show renders a value in the evidence for a violation.
func show(v any) string {
	data, _ := json.Marshal(v) // only this package's plain structs come here
	return string(data)
}
