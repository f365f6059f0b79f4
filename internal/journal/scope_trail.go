package journal

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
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
// It may also mail the receiver itself where it had gone by way of another, or the reverse. So a receiver remembers the second
// number of the sender's own hop too. It does so in a row apart, since the scope tells exactly how two direct pieces compare.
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

// A numbering is one of a hop's numbers, with the row in which a receiver remembers those of its id.
type numbering struct {
	row   string
	epoch uint32
	turn  uint64
}

// The routes by which a turn's work reaches a receiver. They are part of the names of rows.
const (
	indirectRoute = ""
	directRoute   = "direct"
)

// numberings has each of the earlier hops once for each of its ids.
func (p Piece) numberings() (all []numbering) {
	for _, hop := range p.earlierHops() {
		all = append(all, numbering{p.hopName(hop.Id, indirectRoute), hop.Epoch, hop.Turn})
	}
	return append(all, p.anyNumberings(p.earlierHops(), indirectRoute)...)
}

// anyNumberings has the second numbers of those hops that have one, with the rows of that route.
func (p Piece) anyNumberings(hops []*pb.Hop, route string) (all []numbering) {
	for _, hop := range hops {
		if hop.AnyId != 0 {
			all = append(all, numbering{p.hopName(hop.AnyId, route), hop.Epoch, hop.AnyTurn})
		}
	}
	return all
}

// earlierHops leaves out the sender's own, whose mail is known by its scope.
func (p Piece) earlierHops() []*pb.Hop { return p.Scope.Trail[:max(len(p.Scope.Trail)-1, 0)] }

// ownHop has the sender's, unless the piece has no trail.
func (p Piece) ownHop() []*pb.Hop { return p.Scope.Trail[len(p.earlierHops()):] }

func (p Piece) hopName(id uint64, route string) string {
	return tallyName(receivedMark, append(be64(id), route...), []byte(p.Message))
}

// newsName names the row which says that an operator has called a piece with this scope and trail news.
// If the sender's own turn is in doubt, that word is for that turn alone.
func (ts *tallies) newsName(p Piece) string {
	hops := p.earlierHops()
	if ts.cameIndirectly(p) {
		hops = p.Scope.Trail
	}
	var trail []byte
	for _, hop := range hops {
		trail = slices.Concat(trail, be64(hop.Id), be64(uint64(hop.Epoch)), be64(hop.Turn))
	}
	return tallyName(receivedMark, p.Scope.Id, trail)
}

// standsIn reports whether a piece's sender may be doing again what another actor has done. Any piece of a scope can show
// that, since one of a pool may be given another's work after some of its own. all is the scope's tally.
func (ts *tallies) standsIn(p Piece, all *pb.Tally) bool {
	return all.StandsIn || ts.overlaps(p) && ts.get(ts.newsName(p)).Pieces == 0
}

// noteStandIn comes before a piece is counted. A doubt of a scope's first piece holds for the rest, until an operator
// calls one news. That word also holds for later pieces with the same trail, but not for the work of other turns.
func (ts *tallies) noteStandIn(p Piece, all *pb.Tally) {
	if p.News {
		all.StandsIn = false
		if ts.overlaps(p) {
			ts.change(ts.newsName(p)).Pieces = 1
		}
	} else if all.Pieces == 0 {
		all.StandsIn = ts.overlaps(p)
	}
}

// overlaps reports whether a hop of the piece's trail has a number that another epoch has used, or its outline shows that of an earlier hop.
func (ts *tallies) overlaps(p Piece) bool {
	return ts.reused(p.numberings()) || ts.reused(p.anyNumberings(p.earlierHops(), directRoute)) || ts.cameIndirectly(p) || ts.outlineTaken(p)
}

// cameIndirectly reports whether the sender's own turn has the number of one in another epoch, whose work came by way of others.
func (ts *tallies) cameIndirectly(p Piece) bool {
	return ts.reused(p.anyNumberings(p.ownHop(), indirectRoute))
}

// reused reports whether another epoch has used one of the numbers.
func (ts *tallies) reused(numberings []numbering) bool {
	for _, n := range numberings {
		for _, seen := range ts.get(n.row).Seen {
			if seen.Epoch < n.epoch && seen.Last >= n.turn || seen.Epoch > n.epoch && seen.First <= n.turn {
				return true
			}
		}
	}
	return false
}

// noteHops remembers the trail of a piece that is consumed or parked.
func (ts *tallies) noteHops(p Piece) {
	ts.noteOutline(p)
	for _, n := range append(p.numberings(), p.anyNumberings(p.ownHop(), directRoute)...) {
		row := ts.get(n.row)
		i := slices.IndexFunc(row.Seen, func(seen *pb.HopsSeen) bool { return seen.Epoch == n.epoch })
		if i < 0 {
			ts.change(n.row).Seen = append(row.Seen, &pb.HopsSeen{Epoch: n.epoch, First: n.turn, Last: n.turn})
		} else if seen := row.Seen[i]; n.turn < seen.First || n.turn > seen.Last {
			ts.change(n.row).Seen[i] = &pb.HopsSeen{Epoch: n.epoch, First: min(seen.First, n.turn), Last: max(seen.Last, n.turn)}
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
