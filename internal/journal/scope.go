package journal

import (
	"github.com/keelhaul/keelhaul/internal/app"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An [app.Cause] is a digest of the whole path from a client's message: every timer's name, every
// receiver's key, and so the number of steps. A turn that is lost and taken again need not
// take the same path. It may poll less often, or make up other names. A scope says less,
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
// key in it, with one exception for keys that are made up: see [outgoing.isSole].

// outgoing gives scopes to the timers and the mail of one turn.
type outgoing struct {
	d     *Draft
	scope *pb.Scope // the turn's; nil if it goes back to a cluster version before [ScopesVersion]
	sends []app.Send
	// staying counts the turn's effects that stay in its scope.
	staying int
	// opens says that the scope has had no turn before this one, and so has no tallies.
	opens bool
}

func (d *Draft) outgoingOf(t *Turn) *outgoing {
	o := &outgoing{d: d, scope: t.Scope, sends: t.Output.Sends, opens: t.Record.Id != "" && !t.Cause.Random()}
	for _, timer := range t.Output.Timers {
		if timer.Message != "" {
			o.staying++
		}
	}
	for _, m := range o.sends {
		if m.Ending == 0 && m.To.String() == d.actor.address {
			o.staying++
		}
	}
	return o
}

// stays is the scope of a timer, a sequel, or mail to the actor itself.
func (o *outgoing) stays() *pb.Scope {
	if o.scope == nil {
		return nil
	}
	return &pb.Scope{Id: o.scope.Id, Forked: o.scope.Forked || o.staying > 1}
}

// mailKind is mail that differs at most in its receiver's key and its body.
type mailKind struct{ actorType, message string }

func kindOfMail(m *app.Send) mailKind { return mailKind{m.To.Type, m.Message} }

// mail has a scope for each of the turn's messages. An answer needs none, since its sequel has one.
func (o *outgoing) mail() ([]*pb.Scope, error) {
	scopes := make([]*pb.Scope, len(o.sends))
	if o.scope == nil {
		return scopes, nil
	}
	receivers := map[mailKind]map[string]int{} // how many pieces each key gets
	for i := range o.sends {
		if m := &o.sends[i]; m.Ending == 0 && m.To.String() != o.d.actor.address {
			if receivers[kindOfMail(m)] == nil {
				receivers[kindOfMail(m)] = map[string]int{}
			}
			receivers[kindOfMail(m)][m.To.Key]++
		}
	}
	tallies := &tallies{actor: o.d.actor, none: o.opens}
	for i := range o.sends {
		m := &o.sends[i]
		if m.Ending != 0 {
			continue
		} else if m.To.String() == o.d.actor.address {
			scopes[i] = o.stays()
			continue
		}
		pieces := receivers[kindOfMail(m)]
		id := app.Cause(o.scope.Id).Then(0, "scope", m.To.Type, m.Message)
		if len(pieces) > 1 || !o.isSole(tallies, id, m) {
			id = id.Then(0, m.To.Key)
		}
		scopes[i] = tallies.countSent(id, m)
		scopes[i].Forked = o.scope.Forked || scopes[i].Earlier > 0 || pieces[m.To.Key] > 1
	}
	if !o.opens || o.staying > 0 { // or else no turn will read them
		tallies.save(o.d)
	}
	return scopes, tallies.err
}

// isSole reports whether a turn's only receiver of some kind of mail may have the scope of that id, which leaves
// its key out. That goes to the first such receiver, and only where being the first is no matter of timing.
//
// Several receivers keep their keys. Were they known by rank, then a turn that is taken again with
// one more could give it the scope of another, which lives on and may have made an equal call.
func (o *outgoing) isSole(tallies *tallies, id app.Cause, m *app.Send) bool {
	if o.scope.Forked {
		return false
	}
	sent := tallies.get(tallyName(sentMark, id, nil))
	return sent.Pieces == 0 || string(sent.Peer) == string(peerDigest(id, m.To.String()))
}

// countSent counts a piece of mail for the scope of that id.
func (ts *tallies) countSent(id app.Cause, m *app.Send) *pb.Scope {
	body := bodyDigest(m.Body)
	all := ts.change(tallyName(sentMark, id, nil))
	scope := &pb.Scope{Id: id, Earlier: all.Pieces}
	if all.Pieces++; scope.Earlier == 0 {
		all.Peer, all.First = peerDigest(id, m.To.String()), body
		return scope
	}
	alike := ts.change(tallyName(sentMark, id, body))
	scope.EarlierAlike = alike.Pieces
	if alike.Pieces++; string(all.First) == string(body) { // the first has no such row, which spares most mail one
		scope.EarlierAlike++
	}
	return scope
}
