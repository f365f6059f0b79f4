package checker

import (
	"bytes"
	"hash/crc32"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// siege is a history of the hostile workload, in which all messages go to one actor.
type siege struct{ History }

func (s *siege) trial(name string) *Trial {
	return &s.Trials[slices.IndexFunc(s.Trials, func(t Trial) bool { return t.Name == name })]
}

func (s *siege) audit() *Audit { return &s.Audits[0] }

func (s *siege) turn(name string) *AuditedTurn {
	return &s.audit().Turns[slices.IndexFunc(s.audit().Turns, func(t AuditedTurn) bool { return t.Name == name })]
}

// add enters a trial with its turns, and if it is a client's, with an answer.
func (s *siege) add(t Trial, status int, outcomes ...api.Outcome) {
	a := s.audit()
	t.Actor = a.Actor
	for i, outcome := range outcomes {
		a.Turns = append(a.Turns, AuditedTurn{Name: t.Name, Copy: i, ID: t.ID, Body: t.Body, Outcome: outcome, Result: t.Result})
		if outcome == api.Applied {
			a.Trail = crc32.Update(a.Trail, crc32.IEEETable, []byte(t.Name))
		}
	}
	if status != 0 {
		t.Attempts = []Attempt{answered(sec, 503, 0), answered(sec+100*ms, status, len(a.Turns))}
		t.Attempts[1].Reply = t.Reply
	}
	s.Trials = append(s.Trials, t)
}

func answered(at time.Duration, status, position int) Attempt {
	return Attempt{Exchange: Exchange{Node: "n1", Call: at, Return: at + 10*ms, Status: status, Position: ident.Position(position)}}
}

func death(at time.Duration, culprit string) Fault {
	return Fault{Kind: "death", Nodes: []string{"n1"}, Start: at, End: at + sec, Outage: true, Culprit: culprit}
}

var parked = []Sighting{{At: 20 * sec, Reason: "panic"}}

// goodSiege has a message of each fate, three deaths, an upgrade, and a disk that deserved its end.
func goodSiege() *siege {
	remains := Remains{Blob: 7, Depth: 3, Items: 8}
	s := &siege{History{Setting: Setting{Began: began, Hostile: true}, Audits: []Audit{{Actor: "rogue/x", Remains: remains}}}}
	s.add(Trial{Name: "large", ID: "1", Fate: Applied, Body: 5, Reply: 6, Leaves: remains}, 200, api.Applied)
	s.add(Trial{Name: "too large", ID: "2", Fate: Rejected, Status: 413}, 413)
	s.add(Trial{Name: "refusal", ID: "3", Fate: Refused, Leaves: Remains{Blob: 9}}, 422, api.Refused)
	s.add(Trial{Name: "panic", ID: "4", Fate: Fails}, 500)
	s.add(Trial{Name: "neighbour", ID: "6", Fate: Applied, Neighbour: true}, 200, api.Applied)
	s.add(Trial{Name: "fatal", Fate: Fails, Fatal: true, Sightings: []Sighting{{At: 13 * sec, Crash: true}}, Skips: 1}, 0, api.Skipped)
	s.add(Trial{Name: "follower", Fate: Applied, Behind: "fatal"}, 0, api.Applied)
	s.add(Trial{Name: "bug", Fate: Recovers, Sightings: parked}, 0, api.Applied)
	s.add(Trial{Name: "fan", Fate: Applied, Copies: 2}, 0, api.Applied, api.Applied)
	s.add(Trial{Name: "sequel", Fate: Applied, Result: refused}, 0, api.Applied)
	s.add(Trial{Name: "migrated", Fate: Applied, Sightings: []Sighting{{At: 55 * sec, Outdated: true}}}, 0, api.Applied)
	s.add(Trial{Name: "migrated, fatal", Fate: Fails, Fatal: true, Sightings: []Sighting{{At: 55 * sec, Outdated: true}, {At: 56 * sec, Crash: true}}, Skips: 1}, 0, api.Skipped)
	s.Faults = []Fault{
		death(10*sec, "fatal"), death(11*sec, "fatal"), death(12*sec, "fatal"),
		{Nodes: []string{"n2"}, Start: 30 * sec, End: 31 * sec, Whole: 35 * sec, LostDisk: true},
		{Nodes: []string{"n1"}, Start: 50 * sec, End: 51 * sec, Upgrade: true},
		{Nodes: []string{"n2"}, Start: 80 * sec, End: 81 * sec, Upgrade: true},
	}
	s.Condemnations = []Condemnation{{Node: "n2", At: 32 * sec}}
	return s
}

func hostileVerdicts(s *siege) Verdicts {
	return slices.DeleteFunc(Check(&s.History), func(v Verdict) bool { return v.Promise != 7 })
}

func TestGoodSieges(t *testing.T) {
	for name, vary := range map[string]func(*siege){
		"as it is": func(*siege) {},
		"a stalled machine makes a sound handler overrun": func(s *siege) {
			s.trial("large").Attempts = slices.Insert(s.trial("large").Attempts, 1, answered(4*sec, 500, 0))
		},
		"a migrated neighbour waits for the upgrade": func(s *siege) {
			s.trial("neighbour").Attempts = []Attempt{answered(52*sec, 503, 0), answered(75*sec, 503, 0), answered(82*sec, 200, 3)}
			s.trial("neighbour").Attempts[1].Outdated = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := goodSiege()
			if vary(s); hostileVerdicts(s).Err() != nil {
				t.Error(hostileVerdicts(s).Err())
			}
		})
	}
}

func TestBadSieges(t *testing.T) {
	answer := func(s *siege, name string) *Attempt { return &s.trial(name).Attempts[1] }
	for _, bad := range []struct {
		name     string
		check    Name
		evidence string
		spoil    func(*siege)
	}{
		{"a body past the limit is taken", Statuses, "should get [413]", func(s *siege) { answer(s, "too large").Status = 200 }},
		{"a body at the limit is turned away", Statuses, "should get [200]", func(s *siege) { answer(s, "large").Status = 413 }},
		{"an innocent message gets 500 at once", Statuses, "should get [200]", func(s *siege) { s.trial("large").Attempts[0].Status = 500 }},
		{"a panic is taken for a refusal", Statuses, "should get [500]", func(s *siege) { answer(s, "panic").Status = 422 }},
		{"a refusal is never answered", Statuses, "no conclusive answer", func(s *siege) { answer(s, "refusal").Status = 503 }},
		{"a reply is mangled", Statuses, "another reply", func(s *siege) { answer(s, "large").Reply++ }},
		{"a failure is acknowledged", Statuses, "should get [500]", func(s *siege) { answer(s, "panic").Status = 200 }},
		{"an answer names another's turn", Statuses, "has the turns [1]", func(s *siege) { answer(s, "large").Position = 2 }},
		{"a repeat claims to be the first", Statuses, "claimed to be the first", func(s *siege) { s.trial("large").Attempts[0] = *answer(s, "large") }},

		{"mail is lost", Fates, "should have had 1 turns, and had 0", func(s *siege) { s.audit().Turns = s.audit().Turns[:len(s.audit().Turns)-1] }},
		{"mail is applied twice", Fates, "and had 2", func(s *siege) { s.audit().Turns = append(s.audit().Turns, *s.turn("bug")) }},
		{"a rejected message has a turn", Fates, "should have had 0", func(s *siege) { s.audit().Turns = append(s.audit().Turns, AuditedTurn{Name: "too large"}) }},
		{"a discarded turn's mail arrives", Fates, "no saved turn", func(s *siege) { s.audit().Turns = append(s.audit().Turns, AuditedTurn{Name: "stray"}) }},
		{"a fan-out is shuffled", Fates, "turn 0 of fan", func(s *siege) { s.turn("fan").Copy = 1 }},
		{"an id is mangled", Fates, "turn 0 of large", func(s *siege) { s.turn("large").ID = "\ufffd" }},
		{"a body is mangled", Fates, "turn 0 of large", func(s *siege) { s.turn("large").Body++ }},
		{"a refusal reaches its sequel as a reply", Fates, "turn 0 of sequel", func(s *siege) { s.turn("sequel").Result = replied }},
		{"an innocent message is skipped", Fates, "should be applied", func(s *siege) { s.turn("follower").Outcome = api.Skipped }},
		{"a message is skipped unasked", Fates, "should have had 0", func(s *siege) { s.trial("fatal").Skips = 0 }},
		{"parked mail is overtaken", Fates, "overtook", func(s *siege) {
			ahead, behind := s.turn("fatal"), s.turn("follower")
			*ahead, *behind = *behind, *ahead
		}},

		{"the state cannot be read", ReadBack, "cannot be read", func(s *siege) { s.audit().Unreadable = "500" }},
		{"a migration loses the state", ReadBack, "but it has 0", func(s *siege) { s.audit().Trail = 0 }},
		{"a refusal leaves a trace", ReadBack, `"blob":9`, func(s *siege) { s.audit().Remains.Blob = 9 }},
		{"a collection loses an item", ReadBack, `"items":1`, func(s *siege) { s.audit().Remains.Items = 1 }},

		{"a guilty message is never parked", Blame, "never parked", func(s *siege) { s.trial("fatal").Sightings = nil }},
		{"a crash is not shown", Blame, "with a crash", func(s *siege) { s.trial("fatal").Sightings = parked }},
		{"a new host does not show the crash", Blame, "with a crash", func(s *siege) { s.trial("migrated, fatal").Sightings[1].Crash = false }},
		{"only an old host tries a fatal message", Blame, "with a crash", func(s *siege) { s.trial("migrated, fatal").Sightings[1] = Sighting{At: 56 * sec, Outdated: true} }},
		{"a host is too old outside an upgrade", Blame, "with a crash", func(s *siege) { s.trial("migrated, fatal").Sightings[0].At = 97 * sec }},
		{"a new host shows a crash that never was", Blame, "with a crash", func(s *siege) { s.trial("migrated, fatal").Fatal = false }},
		{"an innocent message is parked", Blame, "innocent", func(s *siege) { s.trial("follower").Sightings = parked }},
		{"an upgrade does not excuse every reason", Blame, "innocent", func(s *siege) { s.trial("migrated").Sightings[0].Outdated = false }},
		{"a message stays parked after the upgrade", Blame, "innocent", func(s *siege) { s.trial("migrated").Sightings[0].At = 97 * sec }},

		{"a fourth node dies", Deaths, "killed 4 nodes", func(s *siege) { s.Faults = append(s.Faults, death(40*sec, "fatal")) }},
		{"a panic kills a node", Deaths, "not a fatal message", func(s *siege) { s.Faults[0].Culprit = "panic" }},

		{"a neighbour waits", Neighbours, "no fault excuses", func(s *siege) { answer(s, "neighbour").Return = 29 * sec }},

		{"a healthy disk is condemned", HealthyDisks, "n3 condemned", func(s *siege) { s.Condemnations[0].Node = "n3" }},
		{"a rebuilt disk is condemned", HealthyDisks, "n2 condemned", func(s *siege) { s.Condemnations[0].At = 36 * sec }},
	} {
		t.Run(bad.name, func(t *testing.T) {
			s := goodSiege()
			bad.spoil(s)
			verdicts := hostileVerdicts(s)
			v := verdicts[slices.IndexFunc(verdicts, func(v Verdict) bool { return v.Name == bad.check })]
			if v.Result() != Violated || !strings.Contains(v.String(), bad.evidence) {
				t.Errorf("want %s to find %q, got:\n%v", bad.check, bad.evidence, verdicts)
			}
		})
	}
}

func TestASiegeIsSavedAndLoaded(t *testing.T) {
	var file bytes.Buffer
	want := &goodSiege().History
	if err := want.Save(&file); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(&file); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %s, %v\nwant %s", show(got), err, show(want))
	}
}
