package check

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// letter is a message from one of Depot's actors to another, with every turn that
// bears its serial.
type letter struct {
	Told     *step   `json:"told"` // nil if no applied turn sent it
	Arrivals []*step `json:"arrivals"`
	Sequels  []*step `json:"sequels,omitempty"`
}

func (l *letter) receiver() string {
	actorType, _, _ := strings.Cut(l.Told.Actor, "/")
	return actorType + "/" + l.Told.body.To
}

// letters finds them all, by serial, less those that a recovery may have lost or repeated.
func (f *facts) letters() map[int64]*letter {
	letters := map[int64]*letter{}
	for s := range f.steps {
		if s.body.Serial == 0 || s.ID != "" && s.refused {
			continue
		}
		l := cmp.Or(letters[s.body.Serial], new(letter))
		switch letters[s.body.Serial] = l; {
		case s.ID != "":
			l.Told = s
		case s.Message == "answered":
			l.Sequels = append(l.Sequels, s)
		default:
			l.Arrivals = append(l.Arrivals, s)
		}
	}
	for _, serial := range f.lettersInDoubt() {
		delete(letters, serial)
	}
	return letters
}

// cures has the cure of each fragile letter.
func (f *facts) cures() map[int64]*record.Event {
	cures := map[int64]*record.Event{}
	for _, e := range f.of[record.Cure] {
		cures[e.Serial] = e
	}
	return cures
}

// mail: each letter arrives once, in order and in time. It may wait only for its
// own cure, for the letter ahead of it, or for an upgrade to reach its host.
func mail(j *judge) {
	letters, cures, upgraded := j.letters(), j.cures(), j.upgraded()
	for _, l := range letters {
		j.that(l.Told != nil, "a letter that no saved turn sent", l)
	}
	ahead := map[[2]string]*step{}
	for s := range j.steps {
		l := letters[s.body.Serial]
		if l == nil || l.Told != s {
			continue
		}
		j.that(len(l.Arrivals) == 1, "did not arrive once", l)
		if len(l.Arrivals) == 0 {
			continue
		}
		arrival, due := l.Arrivals[0], s.Time()
		j.that(arrival.Actor == l.receiver() && sender(arrival.Actor, arrival.From) == s.Actor && arrival.TimeMs >= s.TimeMs, "arrived elsewhere, or before it left", l)
		route := [2]string{s.Actor, arrival.Actor}
		if before := ahead[route]; before != nil {
			j.that(before.Position < arrival.Position, "overtook", l, before)
			due = max(due, before.Time())
		}
		ahead[route] = arrival
		if cure := cures[s.body.Serial]; cure != nil {
			due = max(due, cure.End)
		}
		if s.Message == "add" {
			due = max(due, upgraded)
		}
		j.timely(due, arrival.Time(), "", l)
	}
}

// sender is the actor that a message is from. A timer's is its own.
func sender(actor, from string) string { return cmp.Or(from, actor) }

// asks: a question has one sequel, with what became of it or after its time-out.
func asks(j *judge) {
	for _, l := range j.letters() {
		if l.Told == nil || l.Told.body.By != "question" {
			j.that(len(l.Sequels) == 0, "a sequel without a question", l)
			continue
		}
		j.that(len(l.Sequels) == 1, "not one sequel", l)
		if len(l.Sequels) == 0 || len(l.Arrivals) == 0 {
			continue
		}
		sequel, quiz := l.Sequels[0], l.Arrivals[0]
		timeout := l.Told.Time() + record.Time(l.Told.body.TimeoutMs)*record.Millisecond
		want, notBefore := record.Result{Outcome: "refused"}, quiz.Time()
		switch {
		case sequel.Result.Outcome == "timed_out":
			want, notBefore = record.Result{Outcome: "timed_out"}, timeout
		case quiz.applied():
			want = record.Result{Outcome: "replied", Reply: record.JSON(fmt.Sprint(quiz.Position))}
		}
		j.that(sequel.Actor == l.Told.Actor && sequel.Result == want && sequel.Time() >= notBefore, "the wrong result, or too soon", l)
		j.timely(min(timeout, quiz.Time()), sequel.Time(), "", l)
	}
}

// parked: what keeps failing is listed, after 15 s (at once if it kills) and until it is
// freed; nothing else is; and a retry or a skip does what it says.
func parked(j *judge) {
	letters, cures := j.letters(), j.cures()
	fragile := map[string]bool{} // by sender, which has only one
	for serial, l := range letters {
		if l.Told != nil && l.Told.body.Fragile {
			fragile[l.Told.Actor] = true
			j.that(cures[serial] != nil && len(l.Arrivals) > 0, "never freed", l)
			if cures[serial] != nil && len(l.Arrivals) > 0 {
				listedWhileStuck(j, l, cures[serial])
				freedAsAsked(j, l, cures[serial])
			}
		}
	}
	upgraded := j.upgraded()
	for _, e := range j.of[record.Parked] {
		for _, stuck := range e.Stuck {
			upgrading := strings.HasPrefix(stuck.Actor, "tally/") && e.Start < upgraded+resumeWithin
			j.that(fragile[sender(stuck.Actor, stuck.From)] || upgrading || j.awaitsRelease(stuck, e), "parked for no reason", stuck, e)
		}
	}
	for _, e := range j.of[record.Refusals] {
		unexplained := map[record.Stuck]bool{}
		for _, stuck := range e.Stuck {
			unexplained[record.Stuck{Actor: stuck.Actor, Position: stuck.Position}] = true
		}
		for s := range j.steps {
			if stuck := (record.Stuck{Actor: s.Actor, Position: s.Position}); s.Outcome == "refused" && s.ID == "" {
				j.that(unexplained[stuck] || s.Message == "quiz", "refused with no sender to tell, and not listed", s)
				delete(unexplained, stuck)
			}
		}
		for stuck := range unexplained {
			j.that(false, "listed, and not refused", stuck)
		}
	}
}

func listedWhileStuck(j *judge, l *letter, cure *record.Event) {
	var first *record.Event
	for _, e := range j.of[record.Parked] {
		switch {
		case slices.ContainsFunc(e.Stuck, func(s record.Stuck) bool { return sender(s.Actor, s.From) == l.Told.Actor }):
			j.that(e.End >= l.Told.Time()+parkAfter || l.Told.body.Fatal != "", "parked too soon", l, e)
			j.that(l.Arrivals[0].Position > j.known(l.receiver(), e.Start), "listed after its turn", l, e)
			first = cmp.Or(first, e)
		case first != nil && first.End < e.Start && e.End < cure.Start:
			j.that(false, "no longer listed, and not yet freed", l, e)
		}
	}
	j.that(first != nil, "never listed", l)
}

func freedAsAsked(j *judge, l *letter, cure *record.Event) {
	turn, maySkip := l.Arrivals[0], false
	skipped := turn.Outcome == "skipped"
	for _, e := range j.of[record.Unpark] {
		if e.Serial != cure.Serial {
			continue
		}
		skip := e.Message == "skip"
		maySkip = maySkip || skip && (e.OK() || e.Doubtful() || e.Status == http.StatusNotFound && hostDiedDuring(j, e, turn))
		switch {
		case e.Doubtful():
		case e.OK():
			j.that(e.Position == turn.Position && skip == skipped, "not what became of it", e, turn)
		case e.Status == http.StatusNotFound:
			j.that(e.Code == "not_found" && turn.Time() <= e.End, "not found while it was parked", e, turn)
		default:
			j.that(!skip && e.Code == "handler_failed" && e.Start < cure.Start, "failed for no reason", e)
		}
	}
	j.that(turn.TimeMs >= cure.Start.Ms() && (maySkip || !skipped), "taken while it failed, or skipped unasked", turn, cure)
}

// hostDiedDuring reports whether a turn was taken, and its host then went down, while a request was open.
// The node that was asked tries the next host, so a skip may be told that its own message is no longer parked.
func hostDiedDuring(j *judge, e *record.Event, turn *step) bool {
	return e.Start.Ms() <= turn.TimeMs && slices.ContainsFunc(j.of[record.Outage], func(o *record.Event) bool {
		return slices.Contains(o.Fault.Down, turn.Node) && turn.Time() <= o.Start && o.Fault.Began <= e.End
	})
}

// beats: a repeating timer fires once for each beat, or for several that were
// missed, whether or not it is refused, until it is cancelled or its actor ends.
func beats(j *judge) {
	for _, journal := range j.journals {
		var set *step
		var dueMs int64
		for _, s := range journal {
			if s.Message != "beat" && s.Message != "tick" && s.Message != "end" {
				continue
			}
			if set != nil {
				j.timely(max(set.Time(), record.Time(dueMs)*record.Millisecond), s.Time(), "", set, s)
			}
			switch {
			case s.Message == "tick":
				j.that(set != nil && s.body == set.body && s.TimeMs >= dueMs, "fired early, twice for a beat or when not set", s, set, dueMs)
				if set != nil && s.TimeMs >= dueMs {
					dueMs += ((s.TimeMs-dueMs)/set.body.EveryMs + 1) * set.body.EveryMs
				}
			case s.body.EveryMs > 0:
				set, dueMs = s, s.body.DueMs
			default:
				set = nil
			}
		}
	}
}
