package stage

import (
	"cmp"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// listStuck lists the parked or the refused messages, and records that if it reached every shard.
func (s *stage) listStuck(kind record.Kind) (stuck []record.Stuck, whole bool) {
	type page struct {
		Messages    []record.Stuck
		Unreachable []int
		Next        string
	}
	path, start, missed := "/v1/parked?", record.Now(), 0
	if kind == record.Refusals {
		path = "/v1/refused?"
	}
	whole = walk(s, path, func(p page) string {
		stuck, missed = append(stuck, p.Messages...), missed+len(p.Unreachable)
		return p.Next
	}) && missed == 0
	if whole {
		s.record.Add(record.Event{Kind: kind, Start: start, Stuck: stuck})
	}
	return stuck, whole
}

// fragile is a letter whose handler panics until it is mended. It is its sender's only one.
type fragile struct {
	serial int64
	sender string
	cure   string // "retry", "skip", "both" at once, or "deploy"
	fatal  bool
	stuck  record.Stuck
}

func (s *stage) hazard(f *fragile) string { return s.path("hazards", strconv.FormatInt(f.serial, 10)) }

func (s *stage) endanger(f *fragile) { must(os.WriteFile(s.hazard(f), nil, 0o644)) }

// park sends a fragile letter of each sort for each cure, with sound ones behind
// it, to lockers that others are using, and waits until all are parked.
func (s *stage) park() (letters []*fragile) {
	for _, cure := range []string{"retry", "skip", "both", "deploy"} {
		for _, by := range []string{"mail", "question", "timer"} {
			letters = append(letters, s.post(by, cure, ""))
		}
	}
	s.awaitParked(letters)
	return letters
}

// post sends one fragile letter, and the sound ones behind it.
func (s *stage) post(by, cure, fatal string) *fragile {
	f := &fragile{serial: s.serials.Add(1), sender: "locker/" + by + "-" + cure, cure: cure, fatal: fatal != ""}
	s.track(f.sender)
	s.endanger(f)
	to, behind := keyOf(pick(lockers)), 2
	if by == "timer" {
		to, behind = keyOf(f.sender), 0
	}
	s.insist(s.compose(f.sender, "tell", record.Body{Serial: f.serial, To: to, By: by, TimeoutMs: 3600_000, Fragile: true, Fatal: fatal}), s.anyNode)
	for range behind {
		s.insist(s.compose(f.sender, "tell", record.Body{Serial: s.serials.Add(1), To: to, By: "mail"}), s.anyNode)
	}
	return f
}

func (s *stage) awaitParked(letters []*fragile) {
	if !s.await("parked", "every fragile letter is parked", 45*time.Second, func() bool {
		stuck, _ := s.listStuck(record.Parked)
		for _, f := range letters {
			i := slices.IndexFunc(stuck, func(m record.Stuck) bool { return cmp.Or(m.From, m.Actor) == f.sender })
			if i < 0 {
				return false
			}
			f.stuck = stuck[i]
		}
		return true
	}) {
		panic(abandon("nothing to retry or skip"))
	}
}

// unpark retries or skips a letter until some node says what became of that.
func (s *stage) unpark(f *fragile, action string) record.Event {
	timeoutMs, giveUp := int64(1000), record.Now()+75*record.Second
	if f.fatal { // a retry lasts until a worker has started and crashed, which nobody promises within a second
		timeoutMs, giveUp = 5000, record.Now()+15*record.Second
	}
	for try := 0; try < 60 && record.Now() < giveUp; try++ {
		n := s.anyNode()
		e := record.Event{Kind: record.Unpark, Start: record.Now(), Node: n.name, Actor: f.stuck.Actor, ID: f.stuck.ID, Message: action, Serial: f.serial}
		e.Answer = s.answer(s.do(n, "POST", "/v1/parked/"+action, record.Text(object{"actor": e.Actor, "id": e.ID}), timeoutMs))
		if s.record.Add(e); !e.Doubtful() {
			return e
		}
		sleep(0.25)
	}
	s.expect("parked", "some node answers a "+action, true, false, f.stuck)
	return record.Event{}
}

// free first shows that a retry does not help. Then it gives each letter its cure,
// while the host of one is killed. The last cure is to restart every node.
func (s *stage) free(letters []*fragile) {
	each(letters, func(f *fragile) {
		s.expect("parked", "a retry before the mending", http.StatusInternalServerError, s.unpark(f, "retry").Status)
		s.operate(s.anyNode(), "parked", "show", f.stuck.Actor, f.stuck.ID)
	})
	cured := func(f *fragile, start record.Time) {
		s.record.Add(record.Event{Kind: record.Cure, Start: start, Serial: f.serial})
	}
	byHand := slices.DeleteFunc(slices.Clone(letters), func(f *fragile) bool { return f.cure == "deploy" })
	s.killDuring(s.hostOf(pick(byHand).stuck.Actor), 0.01, func() {
		each(byHand, func(f *fragile) {
			defer cured(f, record.Now())
			if f.cure != "skip" {
				must(os.Remove(s.hazard(f)))
			}
			if f.cure == "both" {
				each([]string{"retry", "skip"}, func(action string) { s.unpark(f, action) })
			} else {
				s.unpark(f, f.cure)
			}
			s.expect("parked", "a second skip", http.StatusNotFound, s.unpark(f, "skip").Status)
		})
	})
	s.awaitWhole("unparking")

	for _, f := range letters {
		if f.cure == "deploy" {
			defer cured(f, record.Now())
			must(os.Remove(s.hazard(f)))
		}
	}
	for _, n := range s.nodes() {
		s.replace(n)
	}
}

// workflows breaks a cluster that has collections, questions, beats and parked messages.
func workflows(s *stage) {
	s.found()
	s.startShipments()
	s.startLockers()
	s.startWatchers(lockers[:6])
	s.track("locker/slow")
	slow := s.send(s.anyNode(), s.compose("locker/slow", "put", record.Body{Key: "k", Value: 1, Then: "stall"}), 5000)
	s.expect("contract", "a handler that overruns", http.StatusInternalServerError, slow.Status)
	letters := s.park()
	s.exits("truth", 1, s.anyNode(), "doctor")
	s.deal("kill", "kill-all", "empty", "old", "stop3")
	s.free(letters)
	s.deal("cut", "stop20", "restart", "storm")
	s.finish()
}
