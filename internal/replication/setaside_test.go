package replication

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// bySlice is a machine whose keys are slices.
type bySlice struct{ Machine }

func (bySlice) Spans(d Descriptor) []Span {
	key := func(s ident.Slice) []byte { return []byte{byte(s >> 8), byte(s)} }
	return []Span{{Start: key(d.Range.Start), End: key(d.Range.End)}}
}

// holed is a store that cannot read some slices.
type holed struct {
	disk.Reader
	holes []ident.Range
}

func (h holed) NewIter(o Span) (*disk.Iterator, error) {
	for _, hole := range h.holes {
		if span := (bySlice{}).Spans(Descriptor{Range: hole})[0]; bytes.Compare(span.Start, o.End) < 0 && bytes.Compare(o.Start, span.End) < 0 {
			return nil, errors.New("checksum mismatch")
		}
	}
	return h.Reader.NewIter(o)
}

func TestEverySliceIsSalvagedOrNamedAndNoDamagedOneIsSalvaged(t *testing.T) {
	db, closer, err := disk.NewMemoryStore()
	if err != nil {
		t.Fatal(err)
	}
	defer closer.Close()
	random, all := rand.New(rand.NewPCG(1, 2)), ident.Range{Start: ident.Slices - 200, End: ident.Slices}
	for range 2000 {
		store := holed{Reader: db}
		for range random.IntN(4) {
			start := all.Start + ident.Slice(random.IntN(200))
			store.holes = append(store.holes, ident.Range{Start: start, End: min(start+1+ident.Slice(random.IntN(60)), all.End)})
		}
		found, err := unreadable(store, bySlice{}, Descriptor{Range: all})
		if err != nil || len(store.holes) < 2 && !slices.Equal(found, store.holes) {
			t.Fatalf("with holes at %v it found %v, %v", store.holes, found, err)
		}
		salvaged := Salvageable{Unreadable: found}.readable(all)
		for s := all.Start; s < all.End; s++ {
			in := func(list []ident.Range) bool {
				return slices.ContainsFunc(list, func(r ident.Range) bool { return r.Contains(s) })
			}
			if in(salvaged) == in(found) || in(salvaged) && in(store.holes) {
				t.Fatalf("with holes at %v it names %v and salvages %v", store.holes, found, salvaged)
			}
		}
	}
}
