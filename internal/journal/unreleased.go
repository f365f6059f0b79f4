package journal

import (
	"context"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Work that two clients' messages share has the root of whichever came last. So it may come again under the other root,
// with any body and on any route, and only the program could tell it from news. A recovered shard therefore has
// all its mail parked, but for exact repeats, while any list has a piece that is neither struck off nor released.
//
// Each such piece has a row of tagUnreleased in its sender's slice. A release deletes it, and leaves the piece listed.

// DoubtUnreleased is the doubt of that mail.
const DoubtUnreleased = pb.Doubt_LISTED_ALIKE

// unreleasedKey begins the rows of the pieces with a route and a name.
func unreleasedKey(from owner, to, message string) []byte {
	return forgottenKey(from.slice, tagUnreleased, likeness(from.address, to, message, 0, nil))
}

func contentOf(body []byte) []byte { return likeness("", "", "", 0, body) }

// unknownContent is in the rows of the pieces that cluster version 11 listed.
var unknownContent = make([]byte, len(contentOf(nil)))

func unreleasedRow(f *pb.Forgotten, content []byte, number uint64, root []byte) *pb.Row {
	from, _ := ident.ParseActor(f.From)
	return &pb.Row{Key: slices.Concat(unreleasedKey(ownerOf(from), f.To, f.Message), content, be64(number)), Value: root}
}

// strikeUnreleased deletes the row of the listed piece of a number, which some mail repeats.
func strikeUnreleased(r Route, m *pb.Mail, number []byte) []*pb.Row {
	key := unreleasedKey(ownerOf(r.From), r.To.String(), m.Message)
	return []*pb.Row{
		{Key: slices.Concat(key, contentOf(m.Body), number)},
		{Key: slices.Concat(key, unknownContent, number)},
	}
}

// unreleased has the slices, of any shard, that may still have such pieces.
type unreleased struct {
	mu     sync.Mutex
	slices []ident.Slice // in order
}

// load begins with all slices whose roots a shard has copied.
func (u *unreleased) load(s *MailRecovery) error {
	if s.Released() {
		return nil
	}
	var listed [ident.Slices]bool
	err := s.walk(prefixed(forgottenKey(s.desc.Range.Start, tagRoot)), func(it *disk.Iterator) error {
		for ok := it.First(); ok; ok = it.Next() {
			slice := Cursor(it.Key()[len(it.Key())-2:]).Slice()
			if slice >= ident.Slices {
				return malformed(it.Key())
			}
			if !listed[slice] {
				listed[slice], u.slices = true, append(u.slices, slice)
			}
		}
		return nil
	})
	slices.Sort(u.slices)
	return s.checked(err)
}

// remains reports whether any of the slices has such a piece, or does not say.
func (u *unreleased) remains(ctx context.Context, peers Peers) bool {
	for slice := u.firstFrom(0); slice < ident.Slices; {
		answer := askRoot(ctx, peers, CursorAt(slice))
		if answer == nil || len(answer.Roots) > 0 {
			return true
		}
		if slice++; len(answer.Next) > 0 { // a host of cluster version 12 answers for the one slice, and counts released pieces too
			slice = Cursor(answer.Next).Slice()
		}
		slice = u.firstFrom(slice)
	}
	return false
}

// firstFrom drops the slices before one, which have none. It gives the next, or [ident.Slices].
func (u *unreleased) firstFrom(slice ident.Slice) ident.Slice {
	u.mu.Lock()
	defer u.mu.Unlock()
	i, _ := slices.BinarySearch(u.slices, slice)
	if u.slices = u.slices[i:]; len(u.slices) == 0 {
		return ident.Slices
	}
	return u.slices[0]
}

// firstUnreleased is where the shard's next such row is, or else its end.
func (s *MailRecovery) firstUnreleased(from ident.Slice) (Cursor, error) {
	return s.eachTagged(CursorAt(from), []byte{tagUnreleased}, 0, nil)
}

// AwaitsRelease reports whether the shard knows that mail is parked until an operator releases it. It asks no other.
func (f *Forgotten) AwaitsRelease() bool {
	if f.Empty() {
		return false
	}
	own := f.s.desc.Range // an error below ends the session
	untraced, _ := f.s.firstKey(prefixed(forgottenKey(own.Start, tagRoot, anyRoot)))
	first, _ := f.s.firstUnreleased(own.Start)
	return untraced != nil || first.Slice() < own.End
}
