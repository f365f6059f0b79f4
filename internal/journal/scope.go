package journal

import (
	"github.com/keelhaul/keelhaul/internal/base/app"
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
// So a scope belongs to one actor, and gets mail from one. That actor can therefore count, and the counts
// tell apart what the path did: the nth equal call of a scope has the nth key, and its nth equal piece
// of mail is the one that came before, if any did. The counts are rows, which a restore or a recovery takes
// back along with the turns that they count.
//
// Two actors must never have one scope, or their equal calls would share a key. So a scope's id has its actor's
// key in it, even if that key is made up: nothing tells such an actor from another that was chosen in its place.

// outgoing gives scopes to the timers and the mail of one turn.
type outgoing struct {
	d     *Draft
	scope *pb.Scope // the turn's; nil if it goes back to a cluster version before [ScopesVersion]
	sends []app.Send
	// continues says that the turn has an effect that stays in its scope.
	continues bool
	// opens says that the scope has had no turn before this one, and so has no tallies.
	opens bool
	// trails are those of the turn's mail so far.
	trails map[string][]*pb.Hop
	// wide says that the turn's hops get an AnyId. anyKind has that once the turn is counted.
	wide    bool
	anyKind *pb.Hop
	// outline is that of the turn's scope, or 0 if its effects get none.
	outline uint64
}

func (d *Draft) outgoingOf(t *Turn) *outgoing {
	o := &outgoing{d: d, scope: t.Scope, sends: t.Output.Sends, opens: t.Record.Id != "" && !t.Cause.Random()}
	if trail := t.Scope.GetTrail(); len(trail) > 1 && !t.Output.HasRoomForTrails() {
		o.scope = &pb.Scope{Id: t.Scope.Id, Trail: trail[:1]}
	}
	if t.Output.HasRoomForWideTrails() {
		o.wide = d.actor.s.speaks(anyKindVersion)
		if d.actor.s.speaks(outlinesVersion) {
			o.outline = outlineOf(t.Scope)
		}
	} else if o.scope != nil {
		o.scope = &pb.Scope{Id: o.scope.Id, Trail: narrowed(o.scope.Trail)}
	}
	for _, timer := range t.Output.Timers {
		if timer.Message != "" {
			o.continues = true
		}
	}
	for _, m := range o.sends {
		if m.Ending == 0 && m.To.String() == d.actor.address {
			o.continues = true
		}
	}
	return o
}

// stays is the scope of a timer, a sequel, or mail to the actor itself.
func (o *outgoing) stays() *pb.Scope {
	if o.scope == nil {
		return nil
	}
	return &pb.Scope{Id: o.scope.Id, Trail: o.scope.Trail, Outline: o.outline}
}

// mail has a scope for each of the turn's messages. An answer needs none, since its sequel has one.
func (o *outgoing) mail() ([]*pb.Scope, error) {
	scopes := make([]*pb.Scope, len(o.sends))
	if o.scope == nil {
		return scopes, nil
	}
	tallies := &tallies{actor: o.d.actor, none: o.opens}
	o.trails = map[string][]*pb.Hop{}
	ranks := map[string]uint64{}
	for i := range o.sends {
		m := &o.sends[i]
		if m.Ending != 0 {
			continue
		} else if m.To.String() == o.d.actor.address {
			scopes[i] = o.stays()
			continue
		}
		keyless := app.Cause(o.scope.Id).Then(0, "scope", m.To.Type, m.Message)
		scopes[i] = tallies.countSent(keyless.Then(0, m.To.Key), m)
		scopes[i].Trail = o.trailFor(tallies, keyless)
		scopes[i].Outline = o.outlineFor(m, scopes[i].Trail, ranks[string(keyless)])
		ranks[string(keyless)]++
	}
	if !o.opens || o.continues { // or else no turn will read them
		tallies.save(o.d)
	}
	return scopes, tallies.err
}

// countSent counts a piece of mail for the scope of that id.
func (ts *tallies) countSent(id app.Cause, m *app.Send) *pb.Scope {
	body := bodyDigest(m.Body)
	all := ts.change(tallyName(sentMark, id, nil))
	scope := &pb.Scope{Id: id, Earlier: all.Pieces}
	if all.Pieces++; scope.Earlier == 0 {
		all.First = body
		return scope
	}
	alike := ts.change(tallyName(sentMark, id, body))
	scope.EarlierAlike = alike.Pieces
	if alike.Pieces++; string(all.First) == string(body) { // the first has no such row, which spares most mail one
		scope.EarlierAlike++
	}
	return scope
}
