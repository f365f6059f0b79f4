package check

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// The documents' limits.
const (
	mostDeaths    = 3
	largestTurn   = 8 << 20
	longestReason = 4 << 10
	cutMark       = " [cut]"
	normalWithin  = 5 * record.Second // of a flood's end
)

// kills reports whether a client's message ends the process that runs it. A "tell" only passes that on.
func kills(message string, b record.Body) bool { return message == "put" && b.Fatal != "" }

// oversized reports whether a crate's state, and its reply in base64, are more than a turn may write.
func oversized(b record.Body) bool { return b.Rant == 0 && b.Size+b.Size/3*4 > largestTurn }

// deaths has those of each message, by its serial.
func (f *facts) deaths() map[int64][]*record.Event {
	deaths := map[int64][]*record.Event{}
	for _, e := range f.of[record.Death] {
		deaths[e.Serial] = append(deaths[e.Serial], e)
	}
	return deaths
}

// fatal: a message that ends its process does so on no more than a majority of its
// replicas, and three at the most. A client's gets 500, and leaves no turn. That the
// others are parked, and no innocent one is, is for parked and contract to say.
func fatal(j *judge) {
	deaths := j.deaths()
	fatal := map[int64]bool{}
	for m, attempts := range j.attempts {
		first := attempts[0]
		if !strings.Contains(string(first.Body), `"fatal"`) {
			continue
		}
		body := first.Body.Fields()
		if fatal[body.Serial] = true; !kills(first.Message, body) {
			continue
		}
		j.that(j.turnOf[m] == nil && !slices.ContainsFunc(attempts, (*record.Event).Settled), "a fatal message had a turn", attempts)
		j.that(slices.ContainsFunc(attempts, failed), "a fatal message never got 500", attempts)
	}
	for serial, events := range deaths {
		j.that(fatal[serial], "a death by a message that is not fatal", events)
		j.that(len(events) <= min(mostDeaths, j.setup.Replicas/2+1), "one message killed too many", len(events), events)
	}
}

func failed(e *record.Event) bool { return e.Status == http.StatusInternalServerError }

// limits: a long reason is cut and says so, a shorter one is whole, and a turn that would write too much fails.
func limits(j *judge) {
	for s := range j.steps {
		if s.refused && s.body.Rant > 0 {
			j.that(tells(s.Reason, s.body.Rant), "not the handler's reason, or its start", len(s.Reason), s.Actor, s.Position)
		}
		j.that(!oversized(s.body), "a turn that writes too much", s)
	}
	for _, e := range j.of[record.Send] {
		if e.Message != "pack" {
			continue
		}
		body := e.Body.Fields()
		if e.Status == http.StatusUnprocessableEntity {
			j.that(tells(e.Detail, body.Rant), "not the handler's reason, or its start", len(e.Detail), e)
		}
		j.that(!oversized(body) || !e.Settled(), "too much to write, and settled", e)
	}
}

// tells reports whether a reason is what should be left of a rant of some size.
func tells(reason string, size int) bool {
	if size <= longestReason {
		return reason == strings.Repeat("<", size)
	}
	start, marked := strings.CutSuffix(reason, cutMark)
	return marked && len(reason) <= longestReason && start != "" && strings.Trim(start, "<") == ""
}

// memory: no node's resident memory has ever been more than its --memory.
func memory(j *judge) {
	for _, e := range j.of[record.Resident] {
		j.that(e.Bytes <= e.Limit, "over its --memory", e)
	}
}

// floodAlone reports whether two times are within a flood, and before any fault in it.
func (f *facts) floodAlone(start, end record.Time) bool {
	return slices.ContainsFunc(f.of[record.Flood], func(flood *record.Event) bool {
		return start >= flood.Start && end <= flood.End && !slices.ContainsFunc(f.of[record.Outage], func(e *record.Event) bool {
			return e.End > flood.Start && e.Fault.Began < end
		})
	})
}

// afterFlood reports whether a request began when the cluster should have been back to normal.
func (f *facts) afterFlood(e *record.Event) bool {
	return slices.ContainsFunc(f.of[record.Flood], func(flood *record.Event) bool { return e.Start >= flood.End+normalWithin })
}

// flood: the excess is told when to come back, a light caller is served beside it,
// hosts stay put, and it is over soon after it ends. The checks that hold at all
// times say the rest: once, that a 429 is not applied; deadline; fees; and memory.
// The wait that it reports is the light caller's 99th percentile, which it does not judge.
func flood(j *judge) {
	if len(j.of[record.Flood]) == 0 {
		return
	}
	var waits []record.Time
	unserved, afterwards := 0, 0
	for _, e := range j.requests() {
		if e.Status == http.StatusTooManyRequests {
			seconds, err := strconv.Atoi(e.RetryAfter)
			j.that(err == nil && seconds >= 0, "a 429 that does not say when to come back", e)
		}
		switch {
		case e.Caller != "" && j.afterFlood(e):
			afterwards++
			j.that(e.Settled(), "not served, though the flood was long over", e)
		case e.Caller == record.Light && j.floodAlone(e.Start, e.End):
			if waits = append(waits, e.End-e.Start); !e.Settled() {
				unserved++
			}
		}
	}
	j.that(len(waits) > 0 && afterwards > 0, "nobody called beside the flood, or after it")
	j.that(100*unserved <= len(waits), "more than one in a hundred of the light caller's sends were not served", unserved, len(waits))
	if slices.Sort(waits); len(waits) > 0 {
		j.Slowest = waits[len(waits)*99/100]
	}
	for _, e := range j.of[record.Status] {
		j.that(e.Status != http.StatusTooManyRequests, "/readyz was shed", e)
	}
	for actor, journal := range j.journals {
		var hosts []string
		for _, s := range journal {
			if j.floodAlone(s.Time(), s.Time()) {
				hosts = append(hosts, s.Node)
			}
		}
		hosts = slices.Compact(hosts)
		j.that(len(hosts) <= 2, "overload alone changed its host more than once", actor, hosts)
	}
}
