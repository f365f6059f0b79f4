package host_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

var recoveryRuns = flag.Int("recoveries", 24, "how many random programs to play through forced recoveries")

// An itinerary is a tree of work, whose leaves are booked. It is fixed for a client's message. If it is
// wild, its course is not: each time, it may go by timers, questions and made-up actors, in any order.
type itinerary struct {
	Root  int
	Wild  bool
	At    actor.Key[planner]
	Leaf  int
	Parts []itinerary
}

type planner struct{ Booked []itinerary }

func (p itinerary) Apply(t *actor.Turn[planner]) error {
	if len(p.Parts) == 0 {
		t.State.Booked = append(t.State.Booked, p)
	}
	for _, i := range rand.Perm(len(p.Parts)) {
		part, madeUp := p.Parts[i], fmt.Sprint(rand.Uint64())
		detour := itinerary{Root: p.Root, Wild: true, Parts: []itinerary{part}}
		switch way := rand.IntN(7); {
		case p.Wild && way == 0:
			t.SetTimer(madeUp, time.Duration(rand.IntN(50))*time.Millisecond, detour)
		case p.Wild && way == 1:
			actor.Send(t, actor.Key[planner](madeUp), detour)
		case p.Wild && way == 2 && len(part.Parts) > 0:
			actor.Send(t, actor.Key[planner](madeUp), part)
		case p.Wild && way == 3:
			actor.Ask(t, part.At, ready{p.Root}, time.Second, whenReady{detour})
		default:
			actor.Send(t, part.At, part)
		}
	}
	return nil
}

type ready struct{ Root int }

func (ready) Answer(*actor.Turn[planner]) (bool, error) { return true, nil }

type whenReady struct{ Then itinerary }

func (m whenReady) Resume(t *actor.Turn[planner], _ bool, _ error) error { return m.Then.Apply(t) }

var plannerTypes = []actor.Definition{actor.Define("planner", actor.On[itinerary]("plan"), actor.OnQuestion[ready]("ready"), actor.OnAnswer[whenReady]("when_ready"))}

func drawPlan(r *rand.Rand, root, depth int, wild bool) itinerary {
	p := itinerary{Root: root, Wild: wild, At: actor.Key[planner](fmt.Sprint("agent", r.IntN(6)))}
	if depth == 0 {
		p.At, p.Leaf = actor.Key[planner](fmt.Sprint("ledger", r.IntN(ledgers))), r.IntN(2)
		return p
	}
	for range 1 + r.IntN(2) {
		p.Parts = append(p.Parts, drawPlan(r, root, r.IntN(depth), wild))
	}
	return p
}

const ledgers = 4

type leaf struct {
	root, leaf int
	at         actor.Key[planner]
}

func (p itinerary) count(leaves map[leaf]int) {
	if len(p.Parts) == 0 {
		leaves[leaf{p.Root, p.Leaf, p.At}]++
	}
	for _, part := range p.Parts {
		part.count(leaves)
	}
}

func (s *shards) booked() map[leaf]int {
	leaves := map[leaf]int{}
	for i := range ledgers {
		var ledger planner
		s.state(ident.Actor{Type: "planner", Key: fmt.Sprint("ledger", i)}, &ledger)
		for _, p := range ledger.Booked {
			p.count(leaves)
		}
	}
	return leaves
}

// countLosses counts the turns in some entries, and the leaves that were to come of those for mail.
func (s *shards) countLosses(lost [][]byte, leaves map[leaf]int) (turns int) {
	for _, command := range lost {
		var e pb.Entry
		s.Must(e.UnmarshalVT(command))
		for _, turn := range e.Turns {
			var r pb.Record
			var p itinerary
			if s.Must(r.UnmarshalVT(turn.Record)); r.From != "" && r.Message == "plan" {
				s.Must(json.Unmarshal(r.Body, &p))
				p.count(leaves)
			}
			turns++
		}
	}
	return turns
}

// Shards are recovered again and again, from replicas of any age, in the middle of work and of each other's scans.
// They also fail over and split. All clients then send again.
func TestRandomProgramsApplyNoMailTwiceThroughRecoveries(t *testing.T) {
	for seed := range uint64(*recoveryRuns) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inShards(t, 4, seed, func(s *shards) { playRecoveries(s, rand.New(rand.NewPCG(seed, 2)), seed%3 > 0) })
		})
	}
}

func playRecoveries(s *shards, r *rand.Rand, wild bool) {
	s.start(plannerTypes)
	plans, want := make([]itinerary, 12), map[leaf]int{}
	for i := range plans {
		plans[i] = drawPlan(r, i, 1+r.IntN(3), wild)
		plans[i].count(want)
	}
	send := func(i int) <-chan error {
		return s.post(ident.Actor{Type: "planner", Key: fmt.Sprint("shipment", i%5)}, "plan", fmt.Sprint(i), plans[i])
	}
	recoveries, lostTurns, lostMail, kept := 1+r.IntN(4), 0, map[leaf]int{}, map[int]replica{}
	for range recoveries {
		for range 3 + r.IntN(15) {
			switch shard := r.IntN(len(s.all)); r.IntN(20) {
			case 0:
				s.failOver(shard)
			case 1, 2:
				kept[shard] = s.cutOff(shard, func() { send(r.IntN(len(plans))); send(r.IntN(len(plans))) })
			case 3:
				s.split(shard)
			default:
				send(r.IntN(len(plans)))
			}
			time.Sleep(time.Duration(r.IntN([]int{5, 30, 400}[r.IntN(3)])) * time.Millisecond)
		}
		var survivors []replica
		for _, shard := range r.Perm(len(s.all))[:1+r.IntN(3)] {
			survivor, cutOff := kept[shard]
			if !cutOff {
				survivor = s.failOver(shard)
				survivor.entries = survivor.entries[:len(survivor.entries)-r.IntN(1+min(len(survivor.entries), []int{3, 10, 1000}[r.IntN(3)]))]
			}
			survivors = append(survivors, survivor)
		}
		clear(kept)
		lostTurns += s.countLosses(s.recover(survivors...), lostMail)
	}
	for i := range plans {
		s.retry(func() error { return <-send(i) })
	}
	time.Sleep(20 * time.Second)

	parked := s.list(journal.ParkedList)
	for l, n := range s.booked() {
		if n > want[l] {
			s.t.Errorf("%+v was booked %d times, and planned %d", l, n, want[l])
		}
	}
	listed := s.forgotten(pb.ScanQuestion_LIST)
	if untraced := listed[pb.Forgotten_UNTRACED]; untraced > 0 {
		s.t.Errorf("%d pieces could not be traced", untraced)
	}
	if lostTurns == 0 && len(parked) > 0 {
		s.t.Errorf("no turn was lost, and %+v is parked", parked)
	}

	// Once all is let through, nothing may be missing but what was to come of a turn for mail that a recovery has lost.
	// The scan names that loss, unless another recovery has made the sender forget the mail too.
	s.forgotten(pb.ScanQuestion_FORGET)
	for time.Sleep(20 * time.Second); ; time.Sleep(20 * time.Second) {
		left := s.list(journal.ParkedList)
		if len(left) == 0 {
			break
		}
		for _, p := range left { // their senders have forgotten them
			s.Must(s.unpark(p, false).err)
		}
	}
	booked := s.booked()
	for l, n := range want {
		if booked[l] < n-lostMail[l] || booked[l] < n && recoveries == 1 && listed[pb.Forgotten_LOST] == 0 {
			s.t.Errorf("%+v was booked %d times, and planned %d", l, booked[l], n)
		}
	}
	s.t.Logf("wild=%v parked=%d", wild, len(parked))
}
