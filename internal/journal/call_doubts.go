package journal

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Some calls may be wrong whether they leave or not, since a fact about them is missing. The host parks such a call
// for an operator, who has the service's books, and answers or retries it.
//
// Only the doubt about an erasure is stored in the call, since only its retry vouches for later calls. The others are
// read from the rows just before the call would leave, so they also cover the calls that an earlier release has made.

// callDoubtsVersion brought the doubts of calls other than [pb.Doubt_ERASED_ANSWER].
const callDoubtsVersion = 13

// DoubtsOf lists why a committed call must not leave by itself at that date. [pb.Doubt_KEY_MAY_DIFFER] comes last.
func DoubtsOf(s *Session, call ListedCall, nowMs int64) (doubts []pb.Doubt, err error) {
	facts, hold := call.Call, s.Hold()
	if facts.GetDoubtful() {
		doubts = append(doubts, pb.Doubt_ERASED_ANSWER)
	}
	if hold.Undated(call.Timer) && nowMs >= hold.DeadlineMs(call.Timer) {
		doubts = append(doubts, pb.Doubt_UNDATED_HOLD)
	}
	if facts.GetForSum() && call.Attempts == 0 {
		doubts = append(doubts, pb.Doubt_SUM_OF_BEATS)
	}
	switch {
	case call.Attempts > 0: // the service may have its key already, so another attempt adds no risk
	case facts.GetName() != "" && facts.UnsentUnder == 0:
		var name pb.Count
		_, err = s.get(ownerOf(call.Actor).key(kindSent, nil, []byte(nameMark+app.ExchangeOf(call.Name))), &name)
		if isOldDoubt(&name) {
			doubts = append(doubts, pb.Doubt_OLD_NAME)
		}
	case facts.GetName() == "" && hold.covered(call.Timer):
		var direct bool
		direct, err = isClientsTurn(s, call.Actor, call.SetAt)
		if !direct {
			doubts = append(doubts, pb.Doubt_KEY_MAY_DIFFER)
		}
	}
	return doubts, s.checked(err)
}

// isOldDoubt reports whether a name's row is of a call that ended in doubt before cluster version 12.
// Nothing then says whether its actor has been erased since, and has forgotten what it asked for.
func isOldDoubt(name *pb.Count) bool {
	return app.NameUse(name.Last) == app.NameInDoubt && name.Position == 0
}

// isClientsTurn reports whether the history shows a client's message at a position. An unnamed call's key depends on
// its path from such a message. Any longer path may have a made-up key or name in it, and so differ from a lost one.
// So may a redo's, which stands for mail as well, and had a path of its own before cluster version 14.
func isClientsTurn(s *Session, a ident.Actor, position uint64) (bool, error) {
	for _, k := range historyRing.live(s.proposedEras().current) {
		var turn pb.Record
		found, err := s.get(ownerOf(a).key(k, nil, be64(position)), &turn)
		if found || err != nil {
			return turn.Id != "" && turn.RedoOf == 0, err
		}
	}
	return false, nil
}

// ParkCall sets a call aside for the first of its doubts. It then waits as under a hold, and does not time out.
// Only the doubt about an erasure, which lasts for an actor's life and not for a repair, leaves the deadline running.
func ParkCall(p *pb.Stuck, doubts []pb.Doubt) Aside {
	return func(d *Draft) error {
		p.Doubtful, p.Doubt = true, doubts[0]
		if !d.actor.s.mayWrite(callDoubtsVersion) { // the only one that an earlier release knows for a call
			p.Doubt = pb.Doubt_ERASED_ANSWER
		}
		name := string(p.Timer)
		old, err := d.actor.Timer(name)
		if old == nil {
			return err
		}
		call := proto.CloneOf(old)
		call.Parked = true
		NoteFailure(call, "parked: only the service's books show whether it may leave; see `keelhaul parked`", p.Record.TimeMs, true)
		if slices.ContainsFunc(doubts, func(doubt pb.Doubt) bool { return doubt != pb.Doubt_ERASED_ANSWER }) {
			call.Call.DeadlineMs = 0
		}
		return errors.Join(d.putParked(IDOf(p), p), d.replaceTimer(name, old, call))
	}
}
