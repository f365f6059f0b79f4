package disk

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// tally is the row that holds the sync number. Each sync merges into it
// instead of replacing it, so count equals highest only if no sync is missing.
//
// A plain number would not do. Pebble takes a damaged end of its manifest for a
// torn write, forgets the tables that it named, and replays the newest log on
// top: the number is current, and the writes before it are gone.
type tally struct{ count, highest uint64 }

func (t tally) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), t.count), t.highest)
}

// decode merges an encoded tally into t.
func (t *tally) decode(value []byte) error {
	if len(value) != 16 {
		return fmt.Errorf("a tally of %d bytes", len(value))
	}
	t.count += binary.BigEndian.Uint64(value)
	t.highest = max(t.highest, binary.BigEndian.Uint64(value[8:]))
	return nil
}

func (t *tally) MergeNewer(value []byte) error          { return t.decode(value) }
func (t *tally) MergeOlder(value []byte) error          { return t.decode(value) }
func (t *tally) Finish(bool) ([]byte, io.Closer, error) { return t.encode(), nil, nil }

// tallyMerger is the store's only merge operator. Its name is part of the format.
var tallyMerger = &pebble.Merger{
	Name: "keelhaul.tally",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		t := new(tally)
		return t, t.decode(value)
	},
}
