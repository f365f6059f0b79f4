package journal

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// After a forced recovery of a sender, the numbers of its mail no longer tell what has been applied.
//
//   - It may forget a turn and take it again. The mail then has a new number, and the same [app.Cause].
//   - It may keep a turn that was never committed, whose mail has a number that a lost turn's had too.
//
// So a receiver leaves two stubs for each piece: one that says which cause a number had, and one that says
// what a cause said. They are receipts, under names that no client can give as an id, and are kept for the
// actor's life: a client may send again at any time, and a recovery may start from a replica of any age. They
// are in no filter, since most mail needs none read. The count of a sender's mail
// also has the digests of the last few pieces, since the stubs that an earlier release left do expire.
//
// Siblings have their causes by rank, so one with a cause that is new may yet have come before, and its
// calls may have the keys of another's. They leave a third stub, in common, with their [app.Cause.Shape].
const (
	rememberedMail = 8 // pieces from each sender
	mailDigestLen  = 16
)

// Piece is mail as its receiver knows it again.
type Piece struct {
	Number uint64
	Cause  app.Cause // nil in an answer, and in mail that cluster version 2 saved
	*pb.Record
	Scope *pb.Scope // nil in mail that goes back to a cluster version before [ScopesVersion]
	News  bool      // it was parked in doubt, and an operator has retried it
}

func (d Digest) bytes() []byte { return binary.BigEndian.AppendUint64(be64(d[0]), d[1]) }

func (d Digest) stub() *pb.Receipt { return &pb.Receipt{Fingerprint: d[0], FingerprintRest: d[1]} }

// numberStub, causeStub and kinStub are the names of a piece's stubs.
func (p Piece) numberStub() string {
	return "\x00" + string(digest(appendText(nil, p.From), be64(p.Number)).bytes())
}

func causeStub(c app.Cause) string { return "\x01" + string(c.Own()) }

func kinStub(c app.Cause) string { return "\x02" + string(c.Kin()) }

// isStub tells those names from ids.
func isStub(name []byte) bool { return len(name) == 1+mailDigestLen && name[0] <= 2 }

func (p Piece) origin() Digest { return digest(nil, p.Cause.Own()) }

func (p Piece) content() Digest {
	return digest(appendText(appendText(nil, string(p.Cause.Own())), p.Message), app.Unmarked(p.Body))
}

// leaveStubs does so for a piece that is consumed, and returns its digest if it has a cause.
func (d *Draft) leaveStubs(p Piece) ([]byte, error) {
	put := func(name string, r *pb.Receipt) {
		d.show(d.write(kindReceipt, nil, []byte(name), codec.Encode(r), false))
	}
	number := p.origin().stub()
	number.NoAnswer = p.Result == nil && d.actor.s.speaks(answersVersion)
	put(p.numberStub(), number)
	if len(p.Cause) == 0 {
		return nil, nil
	}
	if p.Cause.HasSiblings() {
		kin, err := d.actor.kinOf(p)
		if err != nil {
			return nil, err
		} else if kin == nil {
			kin = &pb.Receipt{Token: p.Number / epochNumbers, Fingerprint: p.Cause.Shape(), FingerprintRest: p.scopeDigest()}
		}
		if kin.Fingerprint != p.Cause.Shape() {
			kin.Fingerprint = severalShapes
		}
		if kin.FingerprintRest != p.scopeDigest() {
			kin.FingerprintRest = 0
		}
		put(kinStub(p.Cause), kin)
	}
	content := p.content()
	said := content.stub()
	said.Token = p.Number / epochNumbers
	put(causeStub(p.Cause), said)
	return content.bytes(), nil
}

const severalShapes = math.MaxUint64

// scopeDigest is 0 only for a piece with no scope.
func (p Piece) scopeDigest() uint64 {
	if p.Scope == nil {
		return 0
	}
	return digest(nil, p.Scope.Id)[0] | 1
}

// kinOf says in which block of numbers the first of a piece's kin came, as Token, and which shape they
// all had, as Fingerprint. FingerprintRest is the digest of their scope, if they all had the same one.
// It is nil if none has come. One that had no siblings then has left only its own stub.
func (a *Actor) kinOf(p Piece) (*pb.Receipt, error) {
	kin, err := a.searchReceipt(kinStub(p.Cause))
	if kin != nil || err != nil || !p.Cause.HasSiblings() {
		return kin, err
	}
	only, err := a.searchReceipt(causeStub(p.Cause.Kin()))
	if only == nil {
		return nil, err
	}
	return &pb.Receipt{Token: only.Token}, nil
}

// remembered gives the digests that a count has once it has reached a number.
func remembered(count *pb.Count, number uint64) (recent, beforeRecovery []byte) {
	if number/epochNumbers == count.Last/epochNumbers {
		return count.Recent, count.BeforeRecovery
	}
	return nil, lastDigests(count.BeforeRecovery, count.Recent)
}

func lastDigests(earlier, later []byte) []byte {
	all := slices.Concat(earlier, later)
	return all[max(0, len(all)-rememberedMail*mailDigestLen):]
}

// Likeness is how a piece of mail compares with what came before a recovery of its sender.
type Likeness int

// The likenesses.
const (
	Fresh Likeness = iota // nothing is known to have had its cause
	Same                  // it has been consumed
	// Doubtful mail says something else than what was consumed for its cause. Or it is of a turn that was
	// kept, and has a random cause, so that the mail of a lost turn may have been the same. Or its kin have come
	// before, when they were more, fewer or others, or of another use of an id that expires.
	Doubtful
)

// resentByCause is the half of [Actor.Resent] that needs no scope. unbroken says that the sender remembers
// all that it has sent in the piece's scope. If its kin all came in that scope, they may then differ in shape as they like.
func (a *Actor) resentByCause(p Piece, unbroken bool) (Likeness, error) {
	var count pb.Count
	if _, err := a.lookup(kindReceived, p.From, &count); err != nil || len(p.Cause) == 0 {
		return Fresh, err
	} else if p.Number < epochNumbers && !count.Rewound {
		return a.behindAnswers(p)
	}
	content := p.content()
	_, before := remembered(&count, p.Number)
	for had := range slices.Chunk(before, mailDigestLen) {
		if bytes.Equal(had, content.bytes()) {
			return Same, nil
		}
	}
	earlier := func(stub *pb.Receipt) bool {
		return stub != nil && (stub.Token != p.Number/epochNumbers || count.Rewound)
	}
	switch said, err := a.searchReceipt(causeStub(p.Cause)); {
	case err != nil:
		return Fresh, err
	case earlier(said) && content.Matches(said):
		return Same, nil
	case said != nil || count.Rewound && p.Cause.Random():
		return Doubtful, nil
	}
	kin, err := a.kinOf(p)
	if unbroken && !count.Rewound && !p.Cause.Random() && kin.GetFingerprintRest() == p.scopeDigest() {
		return Fresh, err
	}
	if earlier(kin) && kin.Fingerprint != p.Cause.Shape() && !p.onlyRestoredSince(kin, &count) {
		return Doubtful, nil
	}
	return Fresh, err
}

// behindAnswers judges a piece whose sender is not known to have been recovered. Answers have no causes, so one of a kept turn
// that comes too late is not seen to be [Actor.Displaced] by a stub from before [answersVersion], and rewinds nothing.
// Only an actor that has sent to the sender gets any.
func (a *Actor) behindAnswers(p Piece) (Likeness, error) {
	if asked, err := a.lookup(kindSent, p.From, new(pb.Count)); !asked || err != nil {
		return Fresh, err
	} else if said, err := a.searchReceipt(causeStub(p.Cause)); said == nil {
		return Fresh, err
	}
	return Doubtful, nil
}

// onlyRestoredSince reports whether nothing but restores has moved a sender's numbers on since a piece's kin first came.
// A backup has no mail without the turn that sent it, so the piece is then of another sibling, or of another use of an id.
func (p Piece) onlyRestoredSince(kin *pb.Receipt, count *pb.Count) bool {
	return !count.Rewound && (p.Number/epochNumbers-kin.Token)%api.RecoveriesPerRestore == 0
}

// Displaced reports whether mail that is a [Repeat] has a number that was consumed for other mail.
// Its sender has then kept turns in place of those whose mail has come, and the count must [Rewind].
func (a *Actor) Displaced(p Piece) (bool, error) {
	var count pb.Count
	if _, err := a.lookup(kindReceived, p.From, &count); err != nil || p.Number/epochNumbers != count.Last/epochNumbers {
		return false, err
	}
	switch had, err := a.searchReceipt(p.numberStub()); {
	case had == nil:
		return false, err
	case p.Result != nil: // an answer that was consumed would have taken its sequel with it
		sequel, err := a.Timer(app.SequelTimer(p.Exchange))
		return sequel != nil || had.NoAnswer, err
	case len(p.Cause) == 0:
		return false, nil
	case !p.origin().Matches(had):
		return true, nil
	}
	return a.differsFromConsumed(p)
}

// differsFromConsumed is for a piece whose cause has come. A turn that was kept and
// one that was lost may have had one cause, and yet have sent other things.
func (a *Actor) differsFromConsumed(p Piece) (bool, error) {
	if said, err := a.searchReceipt(causeStub(p.Cause)); said == nil || !p.content().Matches(said) {
		return said != nil, err
	} else if !p.Cause.HasSiblings() {
		return false, nil
	}
	if kin, err := a.kinOf(p); kin == nil || kin.Fingerprint == p.Cause.Shape() || kin.Fingerprint == severalShapes {
		return false, err
	}
	if hides, err := a.hidesExpiring(kinStub(p.Cause)); hides || err != nil {
		return false, err
	}
	said, err := a.searchReceipt(causeStub(p.Cause)) // the stubs of version 3 may have expired meanwhile, all at once
	return said != nil, err
}

// hidesExpiring reports whether a stub is there both for good and to expire. During an upgrade a host of
// version 3 may come after a newer one. What it writes is then never found, so the stub may be out of date.
func (a *Actor) hidesExpiring(stub string) (bool, error) {
	has := func(k kind) (bool, error) {
		found, err := a.s.get(a.key(k, nil, []byte(stub)), new(pb.Receipt))
		return found, a.s.checked(err)
	}
	if kept, err := has(kindReceipt); !kept || err != nil {
		return false, err
	}
	for _, k := range receiptRing.live(a.s.proposedEras().current) {
		if found, err := has(k); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// Rewind makes mail that is [Actor.Displaced] the next from its sender. While
// a later piece is parked it changes nothing, since that one's turn will set the count.
func Rewind(p Piece) Aside {
	return func(d *Draft) error {
		var count pb.Count
		if _, err := d.actor.lookup(kindReceived, p.From, &count); err != nil || count.Parked {
			return err
		}
		count.Last, count.Rewound = p.Number-1, true
		d.put(kindReceived, p.From, &count)
		return nil
	}
}
