package quarantine

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

const (
	maxDeaths = 64
	// recently is for how long a death says something about all calls of a piece of code.
	// About the calls that were running, it does for as long as it is in the history.
	recently = time.Hour
	// probation is how long all calls of some code are isolated on suspicion alone, counted
	// from the first. If the suspicion is right, the culprit is retried within that time.
	probation = 10 * time.Second
	// What goes on killing is suspected, or held, for longer each time: for the probation,
	// then for growth times as long, and so on, up to maxGrowths times, which is a month.
	growth, maxGrowths = 8, 6

	// Abandoned calls cannot be stopped outside a sandbox. So once a piece of code has this
	// many it is rehearsed, and at the higher number it is held (breaker.go).
	isolateAbandoned, refuseAbandoned = 4, 1024
	// refuseDeaths is how often a call may be running at a death before it is kept out of
	// the node, even if the sandbox is of no use to it.
	refuseDeaths = 3
)

// verdict says where a call may run.
type verdict uint8

const (
	trusted   verdict = iota // in the node
	suspected                // in the node, after a rehearsal if there is a sandbox
	convicted                // nowhere without a rehearsal
)

// suspects is the policy: what follows from the deaths that a node knows of. It does no I/O.
type suspects struct {
	history   *pb.History
	calls     map[uint64][]*pb.Death // the deaths at which each was running, newest first
	codes     map[uint64][]*pb.Death
	crashes   map[uint64][]*pb.Death // those of codes that were surely no kills
	explained map[*pb.Death]bool     // a rehearsal has found its culprit
	answered  map[uint64]bool        // see [suspects.noteAnswered]
	repeated  map[uint64]*pb.Death   // by code, the older of two deaths that one of its calls was running at
	groups    map[uint64]groupID     // by code; see groups.go
	alone     map[uint64]*pb.Death   // by code, the oldest clue that names no other
	onTrial   map[uint64]time.Time   // code on probation, and since when; zero before its first call
	postponed map[uint64]time.Time   // when that was first put off, for want of a sandbox
	killed    map[uint64]bool        // code whose sandbox has been killed during that
	abandoned map[uint64]int         // by code
	breakers  map[uint64]*breaker    // of code that has too many of those
	hangs     hangs
	sinceMs   int64 // no call is held for a death before this; see [suspects.begin]

	executable uint64 // see [Config.Executable]
	life       uint64 // see [deathID]
}

func newSuspects() *suspects {
	return &suspects{
		history: new(pb.History), onTrial: map[uint64]time.Time{}, postponed: map[uint64]time.Time{},
		killed: map[uint64]bool{}, answered: map[uint64]bool{}, abandoned: map[uint64]int{}, breakers: map[uint64]*breaker{},
	}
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
	s.history = &pb.History{Deaths: deaths[:min(len(deaths), maxDeaths)], Executable: s.executable, Life: s.life}
	for s.history.SizeVT() > historyBytes {
		s.history.Deaths = s.history.Deaths[:len(s.history.Deaths)-1]
	}

	s.calls, s.codes, s.crashes = map[uint64][]*pb.Death{}, map[uint64][]*pb.Death{}, map[uint64][]*pb.Death{}
	for _, d := range s.history.Deaths {
		if isClue(d) {
			continue
		}
		for i := range d.Calls {
			s.calls[d.Calls[i]] = appendOnce(s.calls[d.Calls[i]], d)
			s.codes[d.Codes[i]] = appendOnce(s.codes[d.Codes[i]], d)
			if d.Crashed {
				s.crashes[d.Codes[i]] = appendOnce(s.crashes[d.Codes[i]], d)
			}
		}
	}
	answered := slices.Sorted(maps.Keys(s.answered))
	clear(s.answered) // of calls whose deaths have been dropped
	s.noteAnswered(answered...)
	s.explained, s.repeated = map[*pb.Death]bool{}, map[uint64]*pb.Death{}
	for _, d := range slices.Backward(s.history.Deaths) {
		s.explained[d] = slices.ContainsFunc(s.history.Deaths, func(proof *pb.Death) bool { return explains(proof, d) })
		for i, call := range d.Calls {
			if at := s.calls[call]; call != 0 && len(at) >= 2 && at[1] == d {
				s.repeated[d.Codes[i]] = d
			}
		}
	}
	s.followClues()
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
func (s *suspects) retry(code uint64) {
	s.onTrial[code] = time.Time{}
	delete(s.postponed, code)
}

// postpone lets a probation begin again with the code's next call, but only during one start of a sandbox.
// Each of a trickle of calls finds the last one's sandbox gone, and would otherwise renew the probation for ever.
func (s *suspects) postpone(code uint64) {
	if !s.onProbation(code) {
		return
	}
	if s.postponed[code].IsZero() {
		s.postponed[code] = time.Now()
	}
	if time.Since(s.postponed[code]) < sandbox.StartTimeout {
		s.onTrial[code] = time.Time{}
	}
}

// serving reports whether the term that some deaths have earned still lasts. It begins
// with the newest, is the probation if there are least of them, and grows with each further one.
func serving(deaths []*pb.Death, least int, now time.Time) bool {
	if len(deaths) < least {
		return false
	}
	return age(deaths[0], now) < termAfter(len(deaths)-least)
}

func termAfter(growths int) time.Duration {
	term := probation
	for range min(growths, maxGrowths) {
		term *= growth
	}
	return term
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
	case serving(s.calls[id.call], refuseDeaths, now), s.breakers[id.code].stops(id):
		return convicted
	case s.calls[id.call] != nil, proven, s.hangs.suspect(id), abandoned >= isolateAbandoned, s.servesForCrashes(id.code, now), s.onProbation(id.code), s.remanded(id.code, now):
		return suspected
	}
	return trusted
}

// servesForCrashes reports whether some code is still rehearsed for the crashes that may have been its own. A deploy ends that.
//
// One is enough if Go's report names the code. Its call may have been answered for an overrun, and so never come again
// to prove anything. The next such message would then take a majority of its own.
func (s *suspects) servesForCrashes(code uint64, now time.Time) bool {
	if named := blamedOn(s.crashes[code], callID{code: code}); s.bearsAny(named) && age(named[0], now) < inquestTime {
		return true
	}
	own := slices.DeleteFunc(slices.Clone(s.crashes[code]), func(d *pb.Death) bool {
		if id, known := culprit(d); known {
			return id.code != code
		}
		return s.explained[d] && !slices.ContainsFunc(s.codes[code], func(proof *pb.Death) bool { return explains(proof, d) })
	})
	return serving(own, 2, now) && s.bears(own[0])
}

// blamesSandbox reports whether a suspect's overrun in the sandbox may be the sandbox's own fault, so
// that the node must try the call too. It is far from the rows, and lacks work that only a node starts.
// But a call that did not end may also have been eating memory.
func (s *suspects) blamesSandbox(id callID, overrun *sandbox.Failure, now time.Time) bool {
	if s.proven(id.code, now) {
		return false
	}
	deaths, _ := recent(s.calls[id.call], now)
	return s.abandoned[id.code] == 0 && (overrun.Starved || deaths == 0 && s.calls[id.call] != nil)
}

// grave reports whether there is more against some code than that it was busy at some deaths, as any
// sound code is at kills: a crash, a proof, or a call that came again and was at another death.
func (s *suspects) grave(code uint64, now time.Time) bool {
	if d := s.repeated[code]; d != nil && age(d, now) < recently {
		return true
	}
	return slices.ContainsFunc(s.codes[code], func(d *pb.Death) bool {
		return (d.Crashed || d.Proven) && (s.bears(d) || age(d, now) < recently)
	})
}

// spateTime is long enough for a cluster to die twice, under a supervisor that waits minutes before a restart.
const spateTime = 10 * time.Minute

// spate counts the deaths that some code has been at in the last [spateTime].
func (s *suspects) spate(code uint64, now time.Time) (count int) {
	for _, d := range s.codes[code] {
		if age(d, now) < spateTime {
			count++
		}
	}
	return count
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
		delete(s.postponed, code)
		delete(s.killed, code)
		return false
	}
	return ok
}

func (s *suspects) abandon(code uint64, delta int) {
	if s.abandoned[code] += delta; s.abandoned[code] == 0 {
		delete(s.abandoned, code)
	}
	if s.abandoned[code] < refuseAbandoned {
		delete(s.breakers, code)
	} else if delta > 0 {
		s.breakers[code] = s.breakers[code].tripped()
	}
}

// any reports whether a call could be other than trusted.
func (s *suspects) any() bool { return len(s.history.Deaths)+len(s.abandoned)+len(s.hangs.codes) > 0 }
