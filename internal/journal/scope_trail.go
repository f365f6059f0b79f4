package journal

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/app"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A lost turn that is taken again may mail other actors, as when it makes up their keys. What those send
// on has new causes and new scopes, so neither shows a repeat. It cannot be dropped, since it may be
// other mail. But its receiver can tell that it may be one, and park it.
//
// A scope numbers its turns that send mail of one name to actors of one type, whatever their keys. Such a turn is a
// hop, and a scope carries the trail of hops that led to it. A receiver remembers, for each earlier scope on
// a trail, which numbers it has seen in which epoch of that scope's shard.
// The turn may now choose another type or name, so a hop has a second id and number, which count all such turns of its scope.
//
// Unless turns are lost, a later epoch has only higher numbers. That holds through a restore too, since a backup has no mail
// without the turn that sent it. So only the work of a turn that was lost and that of a turn in its place can overlap.

// maxHops is how long a trail may be. A longer one keeps its first hop, which is of the client's message, and its last ones.
const maxHops = 4

// trailFor returns the trail of the turn's mail that has this id but for its receiver's key.
func (o *outgoing) trailFor(ts *tallies, keyless app.Cause) []*pb.Hop {
	name := tallyName(sentMark, keyless, nil)
	if trail := o.trails[name]; trail != nil {
		return trail
	}
	turns := ts.change(name)
	hop := &pb.Hop{Id: digest(nil, keyless)[0], Epoch: o.d.actor.s.desc.Epoch, Turn: turns.Pieces}
	turns.Pieces++
	if o.wide {
		hop.AnyId, hop.AnyTurn = o.countAnyKind(ts)
	}
	trail := slices.Concat(o.scope.Trail, []*pb.Hop{hop})
	if len(trail) > maxHops {
		trail = slices.Delete(trail, 1, 2)
	}
	o.trails[name] = trail
	return trail
}

// countAnyKind numbers the turn among all of its scope's that send mail, once however many kinds it sends.
func (o *outgoing) countAnyKind(ts *tallies) (id, turn uint64) {
	if o.anyKind == nil {
		all := app.Cause(o.scope.Id).Then(0, "any kind")
		turns := ts.change(tallyName(sentMark, all, nil))
		o.anyKind = &pb.Hop{Id: digest(nil, all)[0], Turn: turns.Pieces}
		turns.Pieces++
	}
	return o.anyKind.Id, o.anyKind.Turn
}

// narrowed is a trail without its second ids.
func narrowed(trail []*pb.Hop) (narrow []*pb.Hop) {
	for _, hop := range trail {
		narrow = append(narrow, &pb.Hop{Id: hop.Id, Epoch: hop.Epoch, Turn: hop.Turn})
	}
	return narrow
}

// numberings has each of the earlier hops once for each of its ids.
func (p Piece) numberings() (hops []*pb.Hop) {
	for _, hop := range p.earlierHops() {
		if hops = append(hops, hop); hop.AnyId != 0 {
			hops = append(hops, &pb.Hop{Id: hop.AnyId, Epoch: hop.Epoch, Turn: hop.AnyTurn})
		}
	}
	return hops
}

// earlierHops leaves out the sender's own, whose mail is known by its scope.
func (p Piece) earlierHops() []*pb.Hop { return p.Scope.Trail[:max(len(p.Scope.Trail)-1, 0)] }

func (p Piece) hopName(hop *pb.Hop) string {
	return tallyName(receivedMark, be64(hop.Id), []byte(p.Message))
}

// newsName names the row which says that an operator has called a piece with this scope and trail news.
func (p Piece) newsName() string {
	var trail []byte
	for _, hop := range p.earlierHops() {
		trail = slices.Concat(trail, be64(hop.Id), be64(uint64(hop.Epoch)), be64(hop.Turn))
	}
	return tallyName(receivedMark, p.Scope.Id, trail)
}

// standsIn reports whether a piece's sender may be doing again what another actor has done. Any piece of a scope can show
// that, since one of a pool may be given another's work after some of its own. all is the scope's tally.
func (ts *tallies) standsIn(p Piece, all *pb.Tally) bool {
	return all.StandsIn || ts.overlaps(p) && ts.get(p.newsName()).Pieces == 0
}

// noteStandIn comes before a piece is counted. A doubt of a scope's first piece holds for the rest, until an operator
// calls one news. That word also holds for later pieces with the same trail, but not for the work of other turns.
func (ts *tallies) noteStandIn(p Piece, all *pb.Tally) {
	if p.News {
		all.StandsIn = false
		if ts.overlaps(p) {
			ts.change(p.newsName()).Pieces = 1
		}
	} else if all.Pieces == 0 {
		all.StandsIn = ts.overlaps(p)
	}
}

// overlaps reports whether a hop of the piece's trail has a number that another epoch has used.
func (ts *tallies) overlaps(p Piece) bool {
	for _, hop := range p.numberings() {
		for _, seen := range ts.get(p.hopName(hop)).Seen {
			if seen.Epoch < hop.Epoch && seen.Last >= hop.Turn || seen.Epoch > hop.Epoch && seen.First <= hop.Turn {
				return true
			}
		}
	}
	return false
}

// noteHops remembers the trail of a piece that is consumed or parked.
func (ts *tallies) noteHops(p Piece) {
	for _, hop := range p.numberings() {
		name := p.hopName(hop)
		row := ts.get(name)
		i := slices.IndexFunc(row.Seen, func(seen *pb.HopsSeen) bool { return seen.Epoch == hop.Epoch })
		if i < 0 {
			ts.change(name).Seen = append(row.Seen, &pb.HopsSeen{Epoch: hop.Epoch, First: hop.Turn, Last: hop.Turn})
		} else if seen := row.Seen[i]; hop.Turn < seen.First || hop.Turn > seen.Last {
			ts.change(name).Seen[i] = &pb.HopsSeen{Epoch: hop.Epoch, First: min(seen.First, hop.Turn), Last: max(seen.Last, hop.Turn)}
		}
	}
}

// noteParked does not wait for the piece's turn. A retry does not ask again whether another actor's mail has come in its place.
func (d *Draft) noteParked(p Piece) error {
	if !d.actor.opensScope(p) {
		return nil
	}
	tallies := &tallies{actor: d.actor}
	tallies.noteHops(p)
	tallies.save(d)
	return tallies.err
}
