package journal

import (
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An [app.Cause] is a digest of the whole path from a client's message: every timer's name, every
// receiver's key, and so the number of steps. A turn that is lost and taken again need not
// take the same path. It may poll less often, or give its timers other names. A scope says less,
// and so comes out the same:
//
//   - A client's message opens a scope at its actor.
//   - The actor's timers, sequels and mail to itself stay in that scope, however many there are.
//   - All mail of one name from a scope to another actor opens one scope there.
//
// So a scope belongs to one actor, and gets mail from one. That actor can therefore count, and the count
// tells apart what the path did: the nth equal call of a scope has the nth key. The counts are rows, which a
// restore or a recovery takes back along with the turns that they count.
//
// Two actors must never have one scope, or their equal calls would share a key. So a scope's id has its actor's
// key in it, even if that key is made up: nothing tells such an actor from another that was chosen in its place.

// A root says less still: it is a digest of the actor and the id of the client's message, and all the mail and
// timers that come of that message carry it. Whatever course a turn takes the second time, its root is the same.
//
// Work that began before cluster version 11 gets a root at its next turn, with a byte more as a mark. That one
// comes out the same only if the work goes on from there, and not if the client's message is taken again.
const rootLen = 16

// InheritedRoot is the root for a turn of that cause, whose mail or timer has none.
func InheritedRoot(c app.Cause) []byte { return append(c.Own().Then(0, "root"), 0) }

// wayOf tells apart pieces that say the same and are not the same: those of two scopes, or of two uses of an id that expires.
func wayOf(scope *pb.Scope, cause app.Cause) (way uint64) {
	if id := scope.GetId(); len(id) > 0 {
		way = lastNumber(id)
	}
	if cause.Random() || way == 0 {
		way ^= lastNumber(cause.Own())
	}
	return way
}

// outgoing gives scopes to the timers and the mail of one turn.
type outgoing struct {
	turn *Turn
	self string
	// afterReleaseMs comes with the root, and is handed on with it.
	afterReleaseMs int64
	// sums says that the turn stands for several beats, which lost turns may have grouped otherwise.
	sums bool
}

func (d *Draft) outgoingOf(t *Turn) outgoing {
	if t.Record.Id != "" && t.Record.RedoOf == 0 { // a redo is no news, whenever it comes
		return outgoing{t, d.actor.address, d.actor.s.markOfNews(), false}
	}
	sums := t.Summed && d.actor.s.Hold().covers(t.MailScope) && d.actor.s.mayWrite(api.RetriesVersion)
	return outgoing{t, d.actor.address, t.MailScope.GetAfterReleaseMs(), sums}
}

// stays is the scope of a timer, a sequel, or mail to the actor itself. It has only a root if the turn has no scope.
func (o outgoing) stays() *pb.Scope {
	if o.turn.Root == nil {
		return o.turn.Scope // that of a timer which is skipped, and repeats
	}
	from := o.turn.MailScope
	return &pb.Scope{
		Id: o.turn.Scope.GetId(), Root: o.turn.Root, AfterReleaseMs: o.afterReleaseMs, Redone: from.GetRedone(), OfSum: from.GetOfSum(),
	}
}

// opens reports whether the turn is surely the first of its scope.
func (o outgoing) opens() bool {
	t := o.turn
	first := t.Record.From != "" && t.Record.From != o.self && t.Record.Result == nil && t.MailScope.GetEarlier() == 0
	return !t.Cause.Random() && (t.Record.Id != "" || first)
}

// mail has a scope for each of the turn's messages. An answer needs none, since its sequel has one.
func (o outgoing) mail() []*pb.Scope {
	sends := o.turn.Output.Sends
	scopes, opened := make([]*pb.Scope, len(sends)), map[string]bool{}
	for i := range sends {
		m := &sends[i]
		if m.Ending != 0 {
			continue
		} else if scopes[i] = o.stays(); len(scopes[i].GetId()) == 0 || m.To.String() == o.self {
			continue
		}
		id := app.Cause(scopes[i].Id).Then(0, "scope", m.To.Type, m.Message).Then(0, m.To.Key)
		scopes[i] = &pb.Scope{Id: id, Root: scopes[i].Root, AfterReleaseMs: o.afterReleaseMs, OfSum: scopes[i].OfSum}
		if late := o.turn.MailScope.GetRedone(); late != nil { // without the verdict, which is on this actor
			scopes[i].Redone = &pb.Redone{RefusedMs: late.RefusedMs, RedoneMs: late.RedoneMs}
		}
		if !o.opens() || opened[string(id)] {
			scopes[i].Earlier = 1
		}
		opened[string(id)] = true
	}
	if o.sums {
		markSums(o.turn, scopes)
	}
	return scopes
}

// markSums is for a turn of several beats. If it sends an actor fewer messages of a name than that, one may be for several.
// After a loss, the calls that come of it are then in the same doubt as the turn's own.
func markSums(t *Turn, scopes []*pb.Scope) {
	type kind struct {
		to      ident.Actor
		message string
	}
	counts, beats := map[kind]int{}, int(BeatOf(t.Fired, t.Record.TimeMs).Count)
	for _, m := range t.Output.Sends {
		counts[kind{m.To, m.Message}]++
	}
	for i, m := range t.Output.Sends {
		if scopes[i] != nil && counts[kind{m.To, m.Message}] < beats {
			scopes[i] = proto.CloneOf(scopes[i])
			scopes[i].OfSum = true
		}
	}
}

// A receiver that was recovered may find a gap in a sender's numbers. The turns that it has lost may have made calls,
// whose counts it has lost too. A piece behind the gap needs the keys that it had if its own turn was lost, and
// new ones if not. Nothing that is left says which, unless it is the first of its scope. So it waits until an operator
// calls a piece news. Mail is applied in order, and so all that follows is news too, and goes on in new scopes.

// gapBefore returns the number that followed the last gap in a sender's mail, and whether a piece is in doubt for it.
func (a *Actor) gapBefore(p Piece, count *pb.Count) (gap uint64, doubt bool) {
	if gap, doubt = count.Gap, count.BehindGap; missing(count.Last, p.Number) > 0 {
		gap, doubt = p.Number, true
	}
	return gap, doubt && !p.News && !a.s.Released()
}

// ScopeOf is the scope of a piece's turn, and says whether that turn must wait if it leads to anything.
func (a *Actor) ScopeOf(p Piece) (_ *pb.Scope, behindGap bool, _ error) {
	if p.Scope.GetEarlier() == 0 || a.s.desc.Epoch == 0 {
		return p.Scope, false, nil
	}
	var count pb.Count
	_, err := a.lookup(kindReceived, p.From, &count)
	gap, doubt := a.gapBefore(p, &count)
	if gap == 0 && err == nil {
		gap, err = a.inheritedGap(p.Scope)
	}
	return &pb.Scope{Id: app.Cause(p.Scope.Id).Nth(gap)}, doubt && a.s.KeysByScope, err
}
