package replication

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// TestPolicies plays the transcripts in testdata, each to a new replica on node 1. Run it with -rewrite to renew
// their output. Times are ticks, and an argument without a value is a fact that holds.
//
//	news silence=N [reply-age=N] FACT...  whether a follower doubts its leader; overdue=PERCENT is of its node
//	outran                                a replica with a shorter log has asked for a pre-vote
//	lose leader=NODE                      it gives that leader up, in term 1
//	found | ballot | notice [slack=N]     a leader is known; a real election begins; another's waits for a disk
//	wait for=N line=(NODE,...) FACT...    ticks without a leader, and prints when it stands
//	lead for=N FACT...                    ticks as a leader with a new entry at each, and prints its verdicts
//	catch-up for=N FACT...                ticks as a node that has returned
//	rounds for=N load=X [commit=T] [pressed]
//	                                      ticks under a load, and prints the period at each
//	successors NAME=(FACT,...)...         which of those voters a leader would hand over to, for each reason
//	role                                  its role changes
//	stand-back [alone]                    it leaves the shard to the others, unless it has just done so
func TestPolicies(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		// The random waits are the longest.
		r := scripted{now: 100, election: election{random: func(n int) int { return n - 1 }}}
		datadriven.RunTest(t, path, r.play)
	})
}

type scripted struct {
	now       tick
	election  election
	health    leaderHealth
	handBacks handBacks
	rounds    roundPolicy
	log       commitSample
}

func (r *scripted) play(t *testing.T, d *datadriven.TestData) string {
	number := func(name string) tick {
		var n int
		d.MaybeScanArgs(t, name, &n)
		return tick(n)
	}
	switch d.Cmd {
	case "rounds":
		sample := roundSample{pressed: d.HasArg("pressed")}
		d.ScanArgs(t, "load", &sample.load)
		d.MaybeScanArgs(t, "commit", &sample.commit)
		var periods []string
		for range number("for") {
			periods = append(periods, r.rounds.next(sample).String())
		}
		return strings.Join(periods, " ")
	case "successors":
		return chooseSuccessors(d.CmdArgs)
	case "news":
		news := leaderNews{
			silence: number("silence"), replyAge: number("reply-age"),
			refused: d.HasArg("refused"), unwilling: d.HasArg("unwilling"), overdue: float64(number("overdue")) / 100,
			starved: d.HasArg("starved"), excusesStale: d.HasArg("starved"),
		}
		switch {
		case news.doubtful():
			return "gives it up"
		case news.seconds():
			return "follows, unless another stands"
		}
		return "follows"
	case "outran":
		r.election.outran(r.now)
	case "lose":
		r.election.leaderLost(ident.Node(number("leader")), 1)
		r.election.begin(r.now)
	case "found":
		r.election.leaderFound()
		r.health.leaderFound()
	case "ballot":
		r.election.ballotBegun(r.now, number("slack"))
	case "notice":
		r.election.ballotNoticed(r.now, number("slack"))
		return fmt.Sprintf("ignores the lost leader: %t", r.election.replacing(1, r.now))
	case "wait":
		return r.wait(t, d, number("for"), number("slack"))
	case "lead":
		return r.lead(d, number("for"))
	case "catch-up":
		c := catchUpState{copying: d.HasArg("copying"), spare: d.HasArg("spare"), flushesLag: d.HasArg("flushes-lag")}
		for range number("for") {
			r.now++
			r.handBacks.noteCatchUp(c, r.now)
		}
		return fmt.Sprintf("takes shards back: %t", !r.handBacks.catchingUp(r.now))
	case "role":
		r.health.roleChanged(r.now)
		return fmt.Sprintf("declines the shard for %d", max(r.health.decline.until-r.now, 0))
	case "stand-back":
		r.health.standBackUnlessJustDone(r.now, !d.HasArg("alone"))
		return fmt.Sprintf("stands back: %t", r.health.standsBack(r.now))
	default:
		d.Fatalf(t, "unknown command")
	}
	return "ok"
}

func (r *scripted) wait(t *testing.T, d *datadriven.TestData, length, slack tick) string {
	c := candidacy{
		self: 1, slack: slack,
		eligible: !d.HasArg("ineligible"), fit: !d.HasArg("unfit"), needed: d.HasArg("needed"),
		slowDisk: d.HasArg("slow-disk"), syncing: d.HasArg("syncing"), awaitsVote: d.HasArg("awaits-vote"),
	}
	var line []int
	d.ScanArgs(t, "line", &line)
	for _, n := range line {
		c.line = append(c.line, ident.Node(n))
	}
	var stood []tick
	for i := range length {
		if r.election.tick(r.now, c) {
			stood = append(stood, i)
		}
		r.now++
	}
	return fmt.Sprint("stands after ", stood)
}

var verdicts = []string{
	stay: "stay", mustResign: "resign", toComplainer: "to a follower that cannot call it", toAnyOther: "to any other",
	toApplied: "to one that has applied the log", toFasterDisk: "to a faster disk", toBetterLinked: "to better links",
	toPreferred: "to the preferred, if that is another",
}

// lead prints each verdict, other than to stay, that differs from the one before.
func (r *scripted) lead(d *datadriven.TestData, length tick) string {
	s := &r.log
	s.linksLate, s.excused = d.HasArg("links-late"), d.HasArg("starved")
	s.undelivered, s.awaitsLarge = d.HasArg("undelivered"), d.HasArg("awaits-large")
	also := symptoms{
		unfit: d.HasArg("unfit"), outOfReach: d.HasArg("out-of-reach"), replaying: d.HasArg("replaying"),
		starved: d.HasArg("starved"), isolated: d.HasArg("isolated"), learnerUnreached: d.HasArg("learner-unreached"),
	}
	var out strings.Builder
	last := stay
	for i := range length {
		s.synced++
		if !d.HasArg("uncommitted") {
			s.commit = s.synced
		}
		if !d.HasArg("unapplied") {
			s.applied = s.commit
		}
		r.health.observe(r.now, *s)
		if v := r.health.judge(r.now, also); v != stay && v != last {
			last = v
			fmt.Fprintf(&out, "%d: %s\n", i, verdicts[v])
		}
		r.now++
	}
	return out.String()
}

func chooseSuccessors(voters []datadriven.CmdArg) string {
	var ss successors
	for i, v := range voters {
		has := func(fact string) bool { return slices.Contains(v.Vals, fact) }
		ss = append(ss, successor{
			Replica: Replica{ID: uint64(i)}, keepsUp: has("keeps-up"), responsive: !has("silent"), putOff: has("put-off"),
			degraded: has("degraded"), late: has("late"), starved: has("starved"),
		})
	}
	name := func(s *successor) string {
		if s == nil {
			return "nobody"
		}
		return voters[s.ID].Key
	}
	return fmt.Sprintf("ready: %s; better linked: %s; resigning: %s; stepping aside: %s",
		name(ss.ready()), name(ss.betterLinked()), name(ss.forResigning()), name(ss.forSteppingAside()))
}
