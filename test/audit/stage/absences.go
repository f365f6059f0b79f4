package stage

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// A node does some things only after minutes of rest, or minutes away. These plans wait for them.

// rested kills a node once all have given back their caches and actors, and cuts one off once they rest again.
func rested(s *stage) {
	s.found()
	s.startShipments()
	for range 200 { // enough to fill the buffers
		s.insist(s.compose(pick(shipments), "carrier_event", object{"code": "bulky", "note": strings.Repeat("n", 200_000)}), s.anyNode)
	}
	sleep(4)
	s.stopClients()
	sleep(150)
	after := s.levels("keelhaul_process_resident_memory_bytes")
	for i, n := range s.nodes() {
		s.expect("complete", n.name+" takes at most 200 MiB after two minutes of rest", true, after[i] <= 200<<20, after)
	}
	s.strikeDozers("kill")
	s.stopClients()
	sleep(20)
	s.strikeDozers("cut")
	s.finish()
}

// dozing has each fault strike nodes that have rested for a short while.
func dozing(s *stage) {
	s.found()
	s.startShipments()
	sleep(3)
	for _, name := range []string{"stop20", "mute", "term", "old"} {
		s.stopClients()
		sleep(20)
		s.strikeDozers(name)
	}
	s.finish()
}

func (s *stage) stopClients() {
	s.honest.Store(true)
	s.stopping.Store(true)
	s.within(25*time.Second, "the clients have their answers", s.clients.Wait)
	s.honest.Store(false)
	s.stopping.Store(false)
}

// strikeDozers plays a fault on nodes that are at rest, and loads them in the same moment.
func (s *stage) strikeDozers(name string) {
	f := s.newFault(name, s.hostOf(shipments[0]))
	s.clients.Go(func() {
		sleep(0.1)
		s.startShipments()
	})
	deck[name](f)
	s.awaitWhole(name)
	sleep(2)
}

// levels reads a gauge of each node.
func (s *stage) levels(metric string) []float64 {
	levels := make([]float64, len(s.nodes()))
	for i, n := range s.nodes() {
		_, page := s.do(n, "GET", "/metrics", "", 2000)
		_, rest, _ := strings.Cut(string(page), "\n"+metric+" ")
		_, err := fmt.Sscan(rest, &levels[i])
		must(err)
	}
	return levels
}

// longCut keeps the largest minority away for so long that it has much to catch up on, while a Go
// client gathers a backlog. After the heal it kills a node that had stayed, before the others have caught up.
func longCut(s *stage) {
	s.found()
	s.startShipments()
	sleep(2)
	cut := s.newFault("cut-long", s.hostOf(shipments[0]))
	minority := append(s.others(cut.victim)[:(len(s.nodes())-1)/2-1], cut.victim)
	cut.strand(minority, shipments)
	split(minority, s.others(minority...))
	var backlog sync.WaitGroup
	cut.blocking().during(nil, minority, func() { s.sendRegardless(&backlog, 100) })
	each(s.nodes(), (*node).heal)

	second := s.others(minority...)[0]
	s.await("resume", "the minority is ready again", 15*time.Second, func() bool {
		return !slices.ContainsFunc(minority, func(n *node) bool { e := s.status(n); return !e.OK() })
	})
	each(minority, func(n *node) { n.shunned.Store(false) })
	view := s.status(second).View
	behind := view != nil && slices.ContainsFunc(view.Nodes, func(n record.Member) bool { return n.Behind })
	s.expect("truth", "a node that is back is behind, and its shards count", true, behind && view.Shards.UnderReplicated > 0, record.Text(view))
	deck["kill"](s.newFault("kill", second))
	s.awaitWhole("kill")
	backlog.Wait()
	s.finish()
}

// pauses stops each node in turn. Its peers are asked often, since a false zero lasts only a moment.
func pauses(s *stage) {
	s.found()
	s.startShipments()
	sleep(2)
	for i, seconds := range []float64{3, 3, 3, 8, 8, 8, 8, 8, 8, 20} {
		f := s.newFault("stop", s.nodes()[i%len(s.nodes())])
		var watching sync.WaitGroup
		watching.Go(func() {
			sleep(seconds)
			each(s.others(f.victim), f.watchReturn)
		})
		f.pauseFor(seconds, f.victim)
		watching.Wait()
		s.awaitWhole("stop")
		sleep(1)
	}
	s.finish()
}

// watchReturn follows one peer's view for 4 s from just before the victim wakes.
func (f *fault) watchReturn(peer *node) {
	var seen []string // each differs from the one before
	for end := record.Now() + 4*record.Second; record.Now() < end; sleep(0.003) {
		e := f.status(peer)
		if e.View == nil {
			continue
		}
		if now := standingOf(f.victim, e.View); len(seen) == 0 || now != seen[len(seen)-1] {
			seen = append(seen, now)
			f.record.Add(e)
		}
	}
	f.expect("truth", "a paused node comes back by way of behind, and is then whole for good", true,
		soundReturn.MatchString(strings.Join(seen, " ")), peer.name, " saw ", f.victim.name, " as ", seen)
}

// A short pause may be noticed late or never, and catching up may outlast the watch.
var soundReturn = regexp.MustCompile(`^(whole|(whole )?((dead|behind|lacking) )*behind( lacking)?( whole)?)$`)

// standingOf puts what a view says of a node, and of the shards, in one word.
func standingOf(n *node, view *record.View) string {
	i := slices.IndexFunc(view.Nodes, func(m record.Member) bool { return m.Name == n.name })
	switch m, lacking := view.Nodes[i], view.Shards.UnderReplicated > 0; {
	case (m.State != "alive" || m.Behind) && !lacking:
		return "uncounted"
	case m.State != "alive":
		return m.State
	case m.Behind:
		return "behind"
	case lacking:
		return "lacking"
	}
	return "whole"
}

// sendRegardless has a Go client take some 250 sends a second, whether or not it has had answers.
func (s *stage) sendRegardless(open *sync.WaitGroup, seconds record.Time) {
	lib := s.goLibrary(s.urls())
	s.lastLook = append(s.lastLook, lib.close)
	for end := record.Now() + seconds*record.Second; record.Now() < end; sleep(0.02) {
		for range 5 {
			open.Add(1)
			s.sendThrough("go", lib, s.shipmentEvent(pick(shipments), accounts), int64(seconds)*1000+patient, open.Done)
		}
	}
}
