package stage

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// forcedRecovery makes one replica of a shard lag and then loses the other two, so
// that acknowledged turns really are gone. One of the lost nodes comes back with an
// empty disk before the recovery, and the other with its own disk after it.
func forcedRecovery(s *stage) {
	s.found()
	s.readable, s.stray = func() string { return pick(lockers) }, s.lockerEvent
	s.startLockers()
	s.startReaders()
	s.spray(0.05, s.sendAgain)
	sleep(12)
	s.recordPlaces(lockers)
	replicas := s.placeOf(lockers[0]).Replicas
	laggard, wiped, returning := s.named(replicas[0]), s.named(replicas[1]), s.named(replicas[2])
	lost := []*node{wiped, returning}

	f := s.newFault("lose", laggard)
	f.strand(lost, lockers)
	loss := &record.Loss{Laggard: laggard.name, Lagging: f.Began, Nodes: names(lost)}
	split([]*node{laggard}, s.others(laggard))
	loss.Cut = record.Now()
	sleep(3)
	each(lost, (*node).kill)
	loss.At = record.Now()
	each(s.nodes(), (*node).heal)
	f.blocking().hold(long, lost, nil)
	wiped.wipe()
	s.restart(wiped)
	f.during(nil, nil, func() {
		s.staysOut(wiped, "an empty disk, while a shard needs the old one", "majority")
		s.recoverBy(laggard, loss)
	})
	s.await("recover", "the mail is released", 15*time.Second, func() bool {
		return s.keelhaul(context.Background(), laggard, "mail", "release", "--yes").exit == 0
	})
	s.restart(returning)
	s.staysOut(returning, "a disk that the recovery gave up", "removed")
	s.newFault("replace", returning).stopFor(0, killAndWipe, returning)
	s.awaitWhole("recover")
	s.exits("recover", 0, laggard, "calls", "release", "--yes")
	s.exits("recover", 0, laggard, "calls", "settle", "--yes")
	s.deal("kill-all", "restart", "empty")
	s.finish()
}

// staysOut records that a node does not become ready, and that it gives a reason.
func (s *stage) staysOut(n *node, what, reason string) {
	var e record.Event
	for start := record.Now(); record.Now()-start < long*record.Second && !e.OK(); sleep(0.2) {
		e = s.status(n)
	}
	s.expect("recover", "a node stays out with "+what, true, e.Status == http.StatusServiceUnavailable && strings.Contains(e.Detail, reason), e.Detail)
}

// recoverBy asks a survivor for a plan, shows that it takes the right code, and carries it out.
func (s *stage) recoverBy(survivor *node, loss *record.Loss) {
	view := s.status(survivor).View
	s.expect("recover", "the lost shards are counted as unavailable", true, view != nil && view.Shards.Unavailable > 0)
	s.exits("recover", 1, survivor, "recover", "--confirm", "00000000")
	var plan struct {
		Confirm string
		Shards  []struct{ Shard int }
	}
	s.decode(200, []byte(s.keelhaul(context.Background(), survivor, "recover", "--json").stdout), &plan)
	for _, shard := range plan.Shards {
		loss.Shards = append(loss.Shards, shard.Shard)
	}
	sleep(2) // neither of those may have changed anything
	start := record.Now()
	s.exits("recover", 0, survivor, "recover", "--confirm", plan.Confirm)
	s.record.Add(record.Event{Kind: record.Recovery, Start: start, Loss: loss})
}
