package journal

import (
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Some rows belong to a slice, and to none of its actors. Whatever copies or moves rows takes
// whole slices, so such a row stays with the actors' rows that it tells of.

// sliceBytes is what one more slice adds to a [pb.SliceRow].
const sliceBytes = 2

// sliceRowKey is that of an actor with an empty address.
func sliceRowKey(k kind, s ident.Slice, name []byte) []byte { return owner{slice: s}.key(k, nil, name) }

// sliceRow skips the slices that a split has taken away, whose turns are rejected too.
func (a *appender) sliceRow(r *pb.SliceRow) error {
	if r.Kind < uint32(kindSchema) || r.Kind >= uint32(kindPlainEnd) {
		return fmt.Errorf("an entry gives slices a row of kind %#x, which this version does not know", r.Kind)
	}
	for _, s := range r.Slices {
		if s < ident.Slices && a.Descriptor.Range.Contains(ident.Slice(s)) {
			a.set(owner{slice: ident.Slice(s)}, kind(r.Kind), nil, r.Name, r.Value)
		}
	}
	return nil
}
