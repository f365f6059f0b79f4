package journal

import (
	"bytes"
	"encoding/binary"

	"github.com/keelhaul/keelhaul/internal/base/app"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A trail has room for only a few hops, so the turn that was lost may be on it no longer. A piece of mail therefore also has an
// outline: a digest of its whole way from the client's message, without the keys of the actors on that. Each step adds
// the receiver's type, the mail's name, the hop's number, and the piece's rank among its turn's of that type and name.
//
// No two pieces have one outline unless a turn was lost. Those of one scope differ in their last step, and those of two
// scopes come of different pieces. So a receiver that gets an outline again, in another scope, may have had that work already.
// It need not know which turn was lost. But it sees nothing if the work has taken another shape since then.

// outlineOf is that of the work in a scope, which may be nil. A client's message begins one.
func outlineOf(scope *pb.Scope) uint64 {
	if scope != nil && len(scope.Trail) == 0 {
		return digest(nil, scope.Id)[0] | 1
	}
	return scope.GetOutline()
}

// outlineFor adds a step to the turn's outline. The trail is the piece's.
func (o *outgoing) outlineFor(m *app.Send, trail []*pb.Hop, rank uint64) uint64 {
	if o.outline == 0 {
		return 0
	}
	step := appendText(appendText(be64(o.outline), m.To.Type), m.Message)
	return digest(binary.BigEndian.AppendUint64(step, trail[len(trail)-1].Turn), be64(rank))[0] | 1
}

// needsOutline reports whether a piece has an outline, and a trail that may have dropped a hop. Other mail is spared a row.
func (p Piece) needsOutline() bool { return p.Scope.Outline != 0 && len(p.Scope.Trail) == maxHops }

// outlineName names the row which has the id of the scope in which an outline first came.
func (p Piece) outlineName() string { return p.hopName(p.Scope.Outline, "outline") }

// outlineTaken reports whether a piece's outline has come in another scope.
func (ts *tallies) outlineTaken(p Piece) bool {
	if !p.needsOutline() {
		return false
	}
	first := ts.get(p.outlineName()).First
	return len(first) > 0 && !bytes.Equal(first, p.Scope.Id)
}

func (ts *tallies) noteOutline(p Piece) {
	if p.needsOutline() && len(ts.get(p.outlineName()).First) == 0 {
		ts.change(p.outlineName()).First = p.Scope.Id
	}
}
