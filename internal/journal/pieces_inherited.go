package journal

import (
	"bytes"
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A list from before numbersVersion has no rows of tagAlike, and so no shard has a copy of unreleasedRoot. Unless it has been
// released, a shard makes both before any mail leaves at that version, and before it writes its rows of tagRecords.

// unknownContent stands in such a row for the digest of the body, which the list did not keep.
var unknownContent = make([]byte, len(contentOf(nil)))

// upgrade does that for a session that began at an earlier version, once the cluster has left it.
func (f *Forgotten) upgrade() error {
	if f == nil || f.upgraded.Load() || !f.s.notesNumbers() {
		return nil
	} else if f.striking.Acquire(f.s.ctx, allStrikes) != nil {
		return ErrEnded
	}
	defer f.striking.Release(allStrikes)
	if f.upgraded.Load() {
		return nil
	} else if err := f.s.addAlikeRows(); err != nil {
		return err
	}
	return f.copyUnreleased()
}

// eachInheritedPiece visits the traced and unreleased pieces that may lack a row of tagAlike.
func (s *Session) eachInheritedPiece(visit func(it *disk.Iterator, root []byte) (skip []byte, err error)) error {
	if s.Released() {
		return nil
	}
	_, err := s.eachTagged(CursorAt(s.desc.Range.Start), []byte{tagRecords, tagPiece}, math.MaxInt, func(it *disk.Iterator) ([]byte, error) {
		switch key := it.Key(); {
		case key[sliceKeyLen] == tagRecords:
			return key[:sliceKeyLen], nil
		case len(key) < rootAt+rootLen:
			return nil, malformed(key)
		case bytes.HasPrefix(key[rootAt:], anyRoot):
			return key[:rootAt+rootLen], nil
		default:
			return visit(it, key[rootAt:rootAt+rootLen])
		}
	})
	return err
}

func (s *Session) hasInheritedPieces() (found bool, err error) {
	err = s.eachInheritedPiece(func(it *disk.Iterator, _ []byte) ([]byte, error) {
		found = true
		return it.Key()[:sliceKeyLen], nil
	})
	return found, err
}

// addAlikeRows must not run beside a strike. A piece that had a row already then has two, which its strike both deletes.
func (s *Session) addAlikeRows() error {
	var rows []*pb.Row
	err := s.eachInheritedPiece(func(it *disk.Iterator, root []byte) ([]byte, error) {
		var f pb.Forgotten
		err := current(it, &f)
		from, _ := ident.ParseActor(f.From)
		rows = append(rows, &pb.Row{Key: slices.Concat(alikeKey(ownerOf(from), f.To, f.Message), unknownContent, be64(lastNumber(it.Key()))), Value: bytes.Clone(root)})
		return nil, err
	})
	if err != nil {
		return err
	}
	return s.commitRows(rows)
}

// copyUnreleased copies unreleasedRoot for every slice whose roots the shard has copied, and asks whether that is so.
func (f *Forgotten) copyUnreleased() (err error) {
	defer func() { f.upgraded.Store(err == nil) }()
	s, at := f.s, f.s.desc.Range.Start
	if owes, err := s.owesRecord(); !owes || err != nil || s.Released() {
		return err
	}
	var rows []*pb.Row
	seen := map[string]bool{}
	err = s.walk(disk.Span{Start: forgottenKey(at, tagRoot, unreleasedRoot), End: forgottenKey(at, tagRoot+1)}, func(it *disk.Iterator) error {
		for ok := it.First(); ok; ok = it.Next() {
			slice := it.Key()[len(it.Key())-2:]
			if key := forgottenKey(at, tagRoot, unreleasedRoot, slice); !seen[string(slice)] && !bytes.Equal(key, it.Key()) {
				rows = append(rows, &pb.Row{Key: key, Value: []byte{}})
			}
			seen[string(slice)] = true
		}
		return nil
	})
	if err := s.checked(err); err != nil || len(rows) == 0 {
		return err
	} else if err := s.commitRows(rows); err != nil {
		return err
	}
	_, err = f.listed(unreleasedRoot)
	return err
}
