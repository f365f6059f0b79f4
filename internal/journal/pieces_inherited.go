package journal

import (
	"bytes"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A piece that was traced before numbersVersion has no digest of its body alone, and no row of tagAlike. At that version
// it gets unknownContent for the one, which every body is like. It gets the other too, unless its list has been released.
// And its number is noted as one that its receiver has had, so that a scan counts it if the receiver loses it.

var unknownContent = make([]byte, len(contentOf(nil)))

// Upgrade does that once the cluster has reached the version. It comes before all that reads or deletes rows of tagAlike, and all that reads the notes.
func (f *Forgotten) Upgrade() error {
	if f == nil || f.upgraded.Load() || !f.s.notesNumbers() {
		return nil
	} else if f.striking.Acquire(f.s.ctx, allStrikes) != nil {
		return ErrEnded
	}
	defer f.striking.Release(allStrikes)
	for at := CursorAt(f.s.desc.Range.Start); !f.upgraded.Load(); {
		var err error
		if at, err = f.s.upgradePieces(at); err != nil {
			return err
		}
		f.upgraded.Store(at.Slice() >= f.s.desc.Range.End)
	}
	return nil
}

// upgradePieces does a page. It must not run beside a strike, whose piece it would bring back.
func (s *Session) upgradePieces(from Cursor) (next Cursor, err error) {
	step := new(pb.ScanStep)
	next, err = s.eachTagged(from, []byte{tagPiece}, scanItems, func(it *disk.Iterator) ([]byte, error) {
		key, f := bytes.Clone(it.Key()), new(pb.Forgotten)
		if err := current(it, f); err != nil || f.Kind != pb.Forgotten_TRACED || len(f.Content) > 0 {
			return nil, err
		} else if len(key) < rootAt+rootLen {
			return nil, malformed(key)
		}
		f.Content = unknownContent
		step.Rows = append(step.Rows, s.noteAbandoned(f.From, f.To, lastNumber(key)-1, lastNumber(key))...)
		if step.Rows = append(step.Rows, &pb.Row{Key: key, Value: codec.Encode(f)}); !s.Released() {
			sender, _ := ident.ParseActor(f.From)
			alike := slices.Concat(alikeKey(ownerOf(sender), f.To, f.Message), f.Content, be64(lastNumber(key)))
			step.Rows = append(step.Rows, &pb.Row{Key: alike, Value: key[rootAt:][:rootLen]})
		}
		return nil, nil
	})
	if err != nil || len(step.Rows) == 0 {
		return next, err
	}
	return next, s.commitScan(step)
}
