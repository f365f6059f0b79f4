package quarantine

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/sandbox"
)

const (
	maxDeaths = 64
	// recently is for how long a death says something about all calls of a piece of code.
	// About the calls that were running, it does for as long as it is in the history.
	recently = time.Hour
	// probation is how long all calls of some code are isolated on suspicion alone, counted
	// from the first. If the suspicion is right, the culprit is retried within that time.
	probation = 10 * time.Second
	// What goes on killing is kept out of the node for longer each time: for the probation,
	// then for growth times as long, and so on, up to maxGrowths times, which is a month.
	growth, maxGrowths = 8, 6

	// Abandoned calls cannot be stopped outside a sandbox. So once a piece of code has this
	// many it is isolated, and if that is impossible, at the higher number it is not run.
	isolateAbandoned, refuseAbandoned = 4, 1024
	// refuseDeaths is how often a call may be running at a death before it is kept out of
	// the node, even if the sandbox is of no use to it.
	refuseDeaths = 3
)

// verdict says where a call may run.
type verdict uint8

const (
	trusted   verdict = iota // in the node
	suspected                // in the sandbox, or in the node if there is none
	convicted                // in the sandbox or not at all
)

// suspects is the policy: what follows from the deaths that a node knows of. It does no I/O.
type suspects struct {
	history   *pb.History
	calls     map[uint64][]*pb.Death // the deaths at which each was running, newest first
	codes     map[uint64][]*pb.Death
	crashes   map[uint64][]*pb.Death // those of codes that were surely no kills
	onTrial   map[uint64]time.Time   // code on probation, and since when; zero before its first call
	abandoned map[uint64]int         // by code
	hangs     hangs
}

func newSuspects() *suspects {
	return &suspects{history: new(pb.History), onTrial: map[uint64]time.Time{}, abandoned: map[uint64]int{}}
}

// learn adds to the history, and drops its oldest deaths if there are then too many.
func (s *suspects) learn(news []*pb.Death, now time.Time) {
	deaths := slices.Clone(s.history.Deaths)
	var fresh []*pb.Death
	for _, d := range news {
		switch i := slices.IndexFunc(deaths, func(known *pb.Death) bool { return known.Id == d.Id }); {
		case len(d.Calls) != len(d.Codes):
		case i < 0:
			deaths, fresh = append(deaths, d), append(fresh, d)
		case d.TimeMs >= deaths[i].TimeMs:
			if d.TimeMs > deaths[i].TimeMs {
				fresh = append(fresh, d)
			}
			deaths[i] = d
		}
	}
	slices.SortStableFunc(deaths, func(a, b *pb.Death) int { return cmp.Compare(b.TimeMs, a.TimeMs) })
	s.history = &pb.History{Deaths: deaths[:min(len(deaths), maxDeaths)]}
	for s.history.SizeVT() > historyBytes {
		s.history.Deaths = s.history.Deaths[:len(s.history.Deaths)-1]
	}

	s.calls, s.codes, s.crashes = map[uint64][]*pb.Death{}, map[uint64][]*pb.Death{}, map[uint64][]*pb.Death{}
	for _, d := range s.history.Deaths {
		for i := range d.Calls {
			s.calls[d.Calls[i]] = appendOnce(s.calls[d.Calls[i]], d)
			s.codes[d.Codes[i]] = appendOnce(s.codes[d.Codes[i]], d)
			if d.Crashed {
				s.crashes[d.Codes[i]] = appendOnce(s.crashes[d.Codes[i]], d)
			}
		}
	}
	// A bug seldom has one victim. If each of a thousand timers had to kill a node before
	// it was suspected, the cluster would be down for hours.
	for _, d := range fresh {
		for _, code := range d.Codes {
			// Proof and crashes count at any age, or a daily timer would kill a node a day. A remand lapses.
			proof := d.Proven && (d.Id != remandID(code) || age(d, now) < recently)
			if count, _ := recent(s.codes[code], now); count >= 2 || proof || d.Crashed && len(s.crashes[code]) >= 2 {
				s.retry(code)
			}
		}
	}
}

// retry begins a new probation with the code's next call.
func (s *suspects) retry(code uint64) { s.onTrial[code] = time.Time{} }

// serving reports whether the term that some deaths have earned still lasts. It begins
// with the newest, is the probation if there are least of them, and grows with each further one.
func serving(deaths []*pb.Death, least int, now time.Time) bool {
	if len(deaths) < least {
		return false
	}
	term := probation
	for range min(len(deaths)-least, maxGrowths) {
		term *= growth
	}
	return now.Sub(time.UnixMilli(deaths[0].TimeMs)).Abs() < term
}

func appendOnce(deaths []*pb.Death, d *pb.Death) []*pb.Death {
	if len(deaths) > 0 && deaths[len(deaths)-1] == d {
		return deaths
	}
	return append(deaths, d)
}

// recent counts the deaths of the last hour, and says whether one of those is proven.
func recent(deaths []*pb.Death, now time.Time) (count int, proven bool) {
	for _, d := range deaths {
		if now.Sub(time.UnixMilli(d.TimeMs)).Abs() < recently {
			count, proven = count+1, proven || d.Proven
		}
	}
	return count, proven
}

// judge is given the wall clock, by which deaths are dated. If that is wrong, a term
// ends too soon, and a call that was running at a death is still a suspect.
func (s *suspects) judge(id callID, now time.Time) verdict {
	proven := s.shown(id.code, now) // a remand comes last, so that the probation passes within it
	switch abandoned := s.abandoned[id.code]; {
	case serving(s.calls[id.call], refuseDeaths, now), abandoned >= refuseAbandoned:
		return convicted
	case s.calls[id.call] != nil, proven, s.hangs.suspect(id), abandoned >= isolateAbandoned, serving(s.crashes[id.code], 2, now), s.onProbation(id.code), s.remanded(id.code, now):
		return suspected
	}
	return trusted
}

// blamesSandbox reports whether a suspect's failure in the sandbox may be the sandbox's own
// fault, so that the node must try the call too. A sandbox lacks whatever the program's
// set-up leaves out there, and is far from the rows.
func (s *suspects) blamesSandbox(id callID, failure *sandbox.Failure, now time.Time) bool {
	// What has crashed nodes twice may have left a goroutine that is about to do so again. If the node
	// tried it too, it would die together with the sandbox, and never learn of that.
	crashes := s.crashes[id.code]
	if s.proven(id.code, now) || len(crashes) >= 2 && (s.onProbation(id.code) && !s.longPast(id.code, now) || serving(crashes, 2, now)) {
		return false
	} else if failure.Kind != sandbox.Overran {
		return failure.Kind != sandbox.Crashed // it has run to its end, and harmed nothing
	}
	// One that did not end may have been eating memory. Or it waits for work that only a node starts.
	deaths, _ := recent(s.calls[id.call], now)
	return s.abandoned[id.code] == 0 && (failure.Starved || deaths == 0 && s.calls[id.call] != nil)
}

// longPast reports whether code is on probation for crashes that are not recent, and was never shown
// to cause one. Each restart begins such a probation, so it must cost a bystander only time.
func (s *suspects) longPast(code uint64, now time.Time) bool {
	lately, _ := recent(s.crashes[code], now)
	return len(s.crashes[code]) >= 2 && lately == 0 && s.onProbation(code) &&
		!slices.ContainsFunc(s.codes[code], func(d *pb.Death) bool { return d.Proven && d.Id != remandID(code) })
}

// proven reports whether some code has lately been shown to be deadly.
func (s *suspects) proven(code uint64, now time.Time) bool {
	_, proven := recent(s.codes[code], now)
	return proven
}

func (s *suspects) onProbation(code uint64) bool {
	since, ok := s.onTrial[code]
	switch {
	case ok && since.IsZero():
		s.onTrial[code] = time.Now()
	case ok && time.Since(since) > probation:
		delete(s.onTrial, code)
		return false
	}
	return ok
}

func (s *suspects) abandon(code uint64, delta int) {
	if s.abandoned[code] += delta; s.abandoned[code] == 0 {
		delete(s.abandoned, code)
	}
}

// any reports whether a call could be other than trusted.
func (s *suspects) any() bool { return len(s.history.Deaths)+len(s.abandoned)+len(s.hangs.codes) > 0 }
