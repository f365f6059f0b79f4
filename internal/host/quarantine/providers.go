package quarantine

import (
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A provider is never rehearsed. Its request might lack what only a node loads, and the service would remember
// it under the call's key. A cancelled context does not prevent that, since a provider need not pass it on.
// So a deadly provider is contained by holds alone, which cost time and never an answer.

// holdsProvider says why none of a provider's calls may run, or is nil. [suspects.holds] stops one call that ends
// the process without a report, as log.Fatal does. But if every call does that, each would first take its three deaths.
//
// Kills look the same. So the deaths of the call that has met most do not count, and the others only
// once a second call has met three. A sound provider has those only if its service leaves calls waiting through many kills,
// and only until they are answered.
func (s *suspects) holdsProvider(code uint64, now time.Time) *sandbox.Failure {
	metMost := func(d *pb.Death) (most []*pb.Death) { // the deaths of one of its calls
		for i, call := range d.Calls {
			if d.Codes[i] == code && call != code && !s.answered[call] && len(s.calls[call]) > len(most) {
				most = s.calls[call]
			}
		}
		return most
	}
	var worst []*pb.Death
	deaths := s.unexplained(s.codes[code])
	for _, d := range deaths {
		if own := metMost(d); len(own) > len(worst) {
			worst = own
		}
	}
	deaths = slices.DeleteFunc(deaths, func(d *pb.Death) bool { return slices.Contains(worst, d) })
	for len(deaths) > 0 && len(metMost(deaths[len(deaths)-1])) < refuseDeaths {
		deaths = deaths[:len(deaths)-1] // the oldest
	}
	if deaths = streak(deaths); serving(deaths, 1, now) && age(deaths[0], now) < longestDoubt && s.bearsAny(deaths) {
		return sandbox.Failuref(sandbox.Held, "several calls of its provider were each running at %d deaths of a node, and all are held for now", refuseDeaths)
	}
	return nil
}

// noteAnswered records that some calls of providers have returned an answer in a node. Such a call does not end
// its process, so the deaths that it has met say nothing against its provider. The result is whether that is news.
func (s *suspects) noteAnswered(calls ...uint64) (news bool) {
	h := s.history
	list := slices.Clip(h.Answered)
	for _, call := range calls {
		if s.calls[call] != nil && !s.answered[call] {
			s.answered[call], list, news = true, append(list, call), true
		}
	}
	if news {
		s.history = &pb.History{Deaths: h.Deaths, Executable: h.Executable, Life: h.Life}
		room := max(0, (historyBytes-s.history.SizeVT())/8-1) // one is for the list's tag and length
		s.history.Answered = list[:min(len(list), room)]
	}
	return news
}

// Executable is [Config.Executable]. The journal keeps it with a call that has crashed, since a node forgets its holds.
func (q *Quarantine) Executable() uint64 { return q.suspects.executable }
