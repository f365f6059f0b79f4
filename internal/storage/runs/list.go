package runs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
)

// The list has a row for each file, under its number. The value is part of the disk format:
//
//	run size root seed bounds (span bytes)*
//
// Each number is a varint, and a span is two keys, each after its length.

// A placement is what a view has of a file.
type placement struct {
	run    int64
	pieces []*piece
}

func (v *View) placements() map[*file]placement {
	all := map[*file]placement{}
	for p, r := range v.pieces() {
		all[p.file] = placement{r.number, append(all[p.file].pieces, p)}
	}
	return all
}

func (at placement) equal(o placement) bool {
	return at.run == o.run && slices.Equal(at.pieces, o.pieces)
}

func (at placement) bytes() int64 { return (&run{pieces: at.pieces}).bytes() }

func listChanges(from, to *View) (changes []Listing) {
	key := func(f *file) []byte { return binary.BigEndian.AppendUint64(nil, f.number) }
	gone := from.placements()
	for f, at := range to.placements() {
		if !at.equal(gone[f]) {
			changes = append(changes, Listing{key(f), at.encode(f)})
		}
		delete(gone, f)
	}
	for f := range gone {
		changes = append(changes, Listing{Key: key(f)})
	}
	slices.SortFunc(changes, func(a, b Listing) int { return bytes.Compare(a.Key, b.Key) })
	return changes
}

func (at placement) encode(f *file) []byte {
	b := appendNumbers(nil, uint64(at.run), uint64(f.size), uint64(f.rootSize), f.seed)
	b = appendKey(appendKey(b, f.bounds.Start), f.bounds.End)
	for _, p := range at.pieces {
		b = appendNumbers(appendKey(appendKey(b, p.Start), p.End), uint64(p.bytes))
	}
	return b
}

func (s *Store) decodeList(list []Listing) (*View, error) {
	v := new(View)
	for _, row := range list {
		d := decoder{rest: bytes.Clone(row.Value)}
		number := int64(d.number())
		f := &file{store: s, size: int64(d.number()), rootSize: int(d.number()), seed: d.number(), bounds: Span{d.key(), d.key()}}
		runs := &v.kinds[kindOf(f.bounds.Start)]
		at, known := slices.BinarySearchFunc(*runs, number, func(r *run, n int64) int { return cmp.Compare(r.number, n) })
		if !known {
			*runs = slices.Insert(*runs, at, &run{number: number})
		}
		for r := (*runs)[at]; len(d.rest) > 0; {
			r.pieces = append(r.pieces, &piece{Span{d.key(), d.key()}, f, int64(d.number())})
		}
		if d.short || len(row.Key) != 8 {
			return nil, fmt.Errorf("%w: row %x of their list does not decode", ErrDamaged, row.Key)
		}
		f.number = binary.BigEndian.Uint64(row.Key)
	}
	for _, r := range slices.Concat(v.kinds[:]...) {
		slices.SortFunc(r.pieces, func(a, b *piece) int { return bytes.Compare(a.Start, b.Start) })
	}
	return v, nil
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendKey(b, key []byte) []byte { return append(appendNumbers(b, uint64(len(key))), key...) }

// decoder reads what those two wrote. Once it is short, it gives zeros.
type decoder struct {
	rest  []byte
	short bool
}

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 {
		*d = decoder{short: true}
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

func (d *decoder) take(n uint64) (b []byte) {
	if n > uint64(len(d.rest)) {
		*d = decoder{short: true}
		return nil
	}
	b, d.rest = d.rest[:n:n], d.rest[n:]
	return b
}

func (d *decoder) key() []byte { return d.take(d.number()) }
