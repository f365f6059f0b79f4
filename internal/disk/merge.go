package disk

import (
	"bytes"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// merger gives a Merge its meaning: to append to a row, except for the [tally].
// Its name is part of the format.
var merger = &pebble.Merger{
	Name: "keelhaul",
	Merge: func(key, value []byte) (pebble.ValueMerger, error) {
		if bytes.Equal(key, tallyKey) {
			t := new(tally)
			return t, t.decode(value)
		}
		return &appended{row: bytes.Clone(value)}, nil
	},
}

// appended joins the pieces of a row. The store mostly brings the newest first.
type appended struct {
	row   []byte
	older [][]byte // newest first
}

func (a *appended) MergeNewer(piece []byte) error {
	a.row = append(a.row, piece...)
	return nil
}

func (a *appended) MergeOlder(piece []byte) error {
	a.older = append(a.older, bytes.Clone(piece))
	return nil
}

func (a *appended) Finish(bool) ([]byte, io.Closer, error) {
	if len(a.older) == 0 {
		return a.row, nil, nil
	}
	slices.Reverse(a.older)
	return slices.Concat(append(a.older, a.row)...), nil, nil
}
