package check

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// cutOff reports whether a node had been in a minority for long enough to know it,
// all the way between two times.
func (f *facts) cutOff(node string, start, end record.Time) bool {
	return slices.ContainsFunc(f.of[record.Outage], func(e *record.Event) bool {
		return start > e.Start+stopWithin && end < e.End && slices.Contains(e.Fault.Cut, node)
	})
}

// minority: a node that is cut off neither hosts nor answers.
func minority(j *judge) {
	for s := range j.steps {
		j.that(!j.cutOff(s.Node, s.Time(), s.Time()), "hosted in a minority", s)
	}
	for _, e := range j.requests() {
		if j.cutOff(e.Node, e.Start, e.End) {
			j.that(!e.Settled(), "served in a minority", e)
		}
	}
}

// resume: no actor that has a majority keeps a client waiting for long.
func resume(j *judge) {
	for _, e := range j.of[record.Probe] {
		j.timely(e.Start, e.End, e.Actor, e)
	}
}

// whole: soon after a fault, every node is ready and has all its replicas.
func whole(j *judge) {
	for _, e := range j.of[record.Whole] {
		j.timely(e.Start, e.End, "", e)
	}
}

// truth: /readyz and /v1/cluster say how things are.
func truth(j *judge) {
	for _, fault := range j.of[record.Outage] {
		f := fault.Fault
		if f.Name == "old" || f.Name == "empty" {
			noFalseDawn(j, fault)
		}
		if strings.HasPrefix(f.Name, "trap") {
			continue // two of its three nodes are in touch: nothing may be served, but they are no minority
		}
		away := slices.Concat(f.Down, f.Cut)
		for _, e := range j.of[record.Status] {
			switch {
			case e.Start < fault.Start+stopWithin || e.End > fault.End || slices.Contains(f.Down, e.Node):
			case slices.Contains(f.Cut, e.Node):
				j.that(e.Status == http.StatusServiceUnavailable && e.View != nil && !e.View.InMajority, "a minority is ready, claims a majority, or is mute", e)
			case f.Name == "kill-then-reboot" && strings.Contains(e.Detail, "none yet from "+f.Down[0]): // the rebooted one waits, and says for whom
			case e.Start > fault.Start+resumeWithin && len(away) > 0:
				j.that(e.OK() && e.View != nil && j.describes(e.View, away, f.Blocks), "the majority's view is wrong", e)
			}
		}
	}
}

func (f *facts) describes(v *record.View, away []string, blocked bool) bool {
	for _, n := range v.Nodes {
		if (n.State == "alive") == slices.Contains(away, n.Name) {
			return false
		}
	}
	return v.InMajority && (v.Shards.UnderReplicated > 0 || f.setup.Repairs) && (v.Shards.Unavailable == 0 || blocked)
}

// noFalseDawn: while a lost disk is made good, no survivor counts replicas as
// missing, then as sound, then as missing again. Zero tells an operator to take the next disk.
func noFalseDawn(j *judge, fault *record.Event) {
	i := slices.IndexFunc(j.of[record.Whole], func(e *record.Event) bool { return e.End > fault.End })
	if i < 0 {
		return
	}
	changes := map[string]int{}
	for _, e := range j.of[record.Status] {
		during := e.Start > fault.End && e.End < j.of[record.Whole][i].End
		if during && e.View != nil && e.Node != fault.Fault.Down[0] && (e.View.Shards.UnderReplicated > 0) == (changes[e.Node]%2 == 0) {
			changes[e.Node]++
			j.that(changes[e.Node] < 3, "under_replicated was 0 too soon", e)
		}
	}
}

// placement: no one machine or zone holds so many of a shard's replicas that the rest are no majority.
func placement(j *judge) {
	for _, e := range j.of[record.Placement] {
		in := map[string]int{}
		for _, node := range e.Names {
			domain := j.setup.Domains[node]
			in[domain]++
			j.that(2*in[domain] < len(e.Names), "too many replicas in one place", e)
		}
	}
}

// deadline: a node that runs answers within Keelhaul-Timeout-Ms, and a second for the way.
func deadline(j *judge) {
	for _, e := range j.requests() {
		if !j.frozen(e) && e.Library == "" {
			over := e.End - e.Start - record.Time(e.TimeoutMs)*record.Millisecond
			j.Slowest = max(j.Slowest, over)
			j.that(over < record.Second, "answered late", e)
		}
	}
}

// frozen reports whether a request's node may have stood still while it had the request.
func (f *facts) frozen(e *record.Event) bool {
	return slices.ContainsFunc(f.of[record.Outage], func(o *record.Event) bool {
		return e.End > o.Fault.Began && (slices.Contains(o.Fault.Down, e.Node) && e.Start < o.End+300*record.Millisecond ||
			strings.HasPrefix(o.Fault.Name, "trap") && e.Start < o.Start)
	})
}

// contract: a sound request gets only the statuses and codes that it can earn.
func contract(j *judge) {
	upgraded := j.upgraded()
	for _, e := range j.requests() {
		var codes []string
		switch e.Status {
		case record.NoAnswer, record.NotApplied, http.StatusOK:
			codes = []string{""}
		case http.StatusNotFound:
			if e.Message == "bump" && e.Start < upgraded {
				codes = []string{"unknown_message"}
			}
		case http.StatusConflict:
			codes = []string{"id_reused"}
		case http.StatusUnprocessableEntity:
			codes = []string{"refused"}
		case http.StatusTooEarly:
			codes = []string{"predecessor_missing"}
		case http.StatusTooManyRequests:
			codes = []string{"overloaded"}
		case http.StatusInternalServerError:
			if b := e.Body.Fields(); b.Then == "panic" || b.Then == "stall" || kills(e.Message, b) || oversized(b) {
				codes = []string{"handler_failed"}
			}
		case http.StatusServiceUnavailable:
			codes = []string{"unavailable", "minority"}
		}
		j.that(slices.Contains(codes, e.Code), "an answer that the request did not earn", e)
	}
}

// auth: whatever a token may not do gets 401 or 403 from any node that answers at
// all. If it was applied all the same, once says so.
func auth(j *judge) {
	for _, e := range j.of[record.Trial] {
		// An internal message may repeat an id that an earlier release took. Only its host can tell.
		putOff := strings.HasSuffix(e.Message, "/charge") &&
			(e.Status == http.StatusTooManyRequests || strings.Contains(e.Detail, `"code":"minority"`))
		earned := strconv.Itoa(e.Status) == e.Want || e.Want == "200" && e.Doubtful()
		j.that(e.Status == record.NoAnswer || earned || putOff, "not what its token earns", e)
	}
}
