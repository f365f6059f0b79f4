package journal

import (
	"bytes"

	"github.com/keelhaul/keelhaul/internal/base/app"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A receiver tallies the mail of each scope, as its sender does. Without a forced recovery the two
// agree, and each piece is the next. So a piece that is not shows exactly which end has lost turns:
//
//   - If it is behind the tally, the sender has, or an actor before it. The piece may have come before.
//   - If it is ahead, the receiver has. It is sent again only the last of their mail, which the sender still has.

// opensScope reports whether a piece is mail that the tallies count.
func (a *Actor) opensScope(p Piece) bool {
	return p.Scope != nil && p.Result == nil && p.From != a.address
}

func (p Piece) tallyName() string { return tallyName(receivedMark, p.Scope.Id, nil) }

// alikeName names the row which says that a scope's nth piece with this body has come.
func (p Piece) alikeName() string {
	return tallyName(receivedMark, p.Scope.Id, append(bodyDigest(p.Body), be64(p.Scope.EarlierAlike)...))
}

// tallyReceived counts a piece that is consumed.
func (d *Draft) tallyReceived(p Piece) error {
	if !d.actor.opensScope(p) {
		return nil
	}
	tallies := &tallies{actor: d.actor}
	all := tallies.change(p.tallyName())
	tallies.noteStandIn(p, all)
	tallies.noteHops(p)
	if all.Pieces == 0 && p.Scope.EarlierAlike == 0 {
		all.First = bodyDigest(p.Body)
	} else {
		tallies.change(p.alikeName()).Pieces = 1
	}
	all.Gap, all.InDoubt = p.gap(all), p.inDoubt(all) && !p.News
	all.WentBack = all.WentBack || p.Scope.Earlier < all.Pieces
	all.Pieces = max(all.Pieces, p.Scope.Earlier+1)
	tallies.save(d)
	return tallies.err
}

func (p Piece) gap(all *pb.Tally) uint64 {
	if p.Scope.Earlier > all.Pieces {
		return p.Scope.Earlier
	}
	return all.Gap
}

func (p Piece) inDoubt(all *pb.Tally) bool { return p.Scope.Earlier > all.Pieces || all.InDoubt }

// BehindGap reports whether the calls that come of a piece can be given no keys, since it follows pieces whose turns
// the actor has lost. If its own turn was lost too, they need the keys that they had, which went by counts that are gone.
// If not, they need new ones. Nothing that is left says which, so that holds until an operator calls a piece news.
// Mail is applied in order, and so all that follows that piece is news too.
func (a *Actor) BehindGap(p Piece) (bool, error) {
	if !a.s.KeysByScope || !a.opensScope(p) || p.News || p.Scope.Earlier == 0 {
		return false, nil
	}
	tallies := &tallies{actor: a}
	all := tallies.get(p.tallyName())
	return tallies.err == nil && p.inDoubt(all), tallies.err
}

// ScopeOf is the scope of a piece's turn. After a gap that is a new one: the turns that the actor has lost may
// have made calls and sent mail, whose counts it has lost too, and other mail must not get their keys. See [Actor.BehindGap].
func (a *Actor) ScopeOf(p Piece) (*pb.Scope, error) {
	if !a.opensScope(p) || p.Scope.Earlier == 0 {
		return p.Scope, nil
	}
	tallies := &tallies{actor: a}
	return &pb.Scope{Id: app.Cause(p.Scope.Id).Nth(p.gap(tallies.get(p.tallyName()))), Trail: p.Scope.Trail, Outline: p.Scope.Outline}, tallies.err
}

// arrival is how a piece stands with the tally of its scope. It is zero for one that has no scope.
type arrival struct {
	behind    bool // as many pieces have come as it says went before it, and more
	alikeCame bool // so have as many with its body
	standsIn  bool // see [tallies.standsIn]
	// unbroken says that pieces have come, and that the sender remembers them all.
	unbroken bool
}

func (a *Actor) arrivalOf(p Piece) (arrival, error) {
	if !a.opensScope(p) {
		return arrival{}, nil
	}
	tallies := &tallies{actor: a}
	all := tallies.get(p.tallyName())
	r := arrival{behind: p.Scope.Earlier < all.Pieces, standsIn: tallies.standsIn(p, all)}
	if all.Pieces == 0 {
		return r, tallies.err
	}
	if r.unbroken = !r.behind && !all.WentBack; !r.unbroken {
		r.alikeCame = p.Scope.EarlierAlike == 0 && bytes.Equal(all.First, bodyDigest(p.Body)) || tallies.get(p.alikeName()).Pieces > 0
	}
	return r, tallies.err
}

// Resent takes a second look at mail that is [Next], by its cause and by its scope. The cause knows a piece
// that came by the same path, whatever it now says. The scope knows one that says the same, whatever its path.
// A piece is dropped only if no other can be dropped for the same original.
func (a *Actor) Resent(p Piece) (Likeness, error) {
	arrived, err := a.arrivalOf(p)
	if err != nil {
		return Fresh, err
	}
	byCause, err := a.resentByCause(p, arrived.unbroken)
	if err != nil || byCause == Doubtful || !a.opensScope(p) {
		return byCause, err
	}
	var count pb.Count
	_, err = a.lookup(kindReceived, p.From, &count)
	recovered := p.Number >= epochNumbers || count.Rewound
	switch {
	case byCause == Same && (arrived.alikeCame || p.Scope.EarlierAlike == 0):
		return Same, err
	case arrived.alikeCame && recovered && !p.Cause.Random():
		return Same, err
	case byCause == Same || arrived.alikeCame || arrived.behind || arrived.standsIn:
		return Doubtful, err
	}
	return Fresh, err
}
