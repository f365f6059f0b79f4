package membership

import (
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Shards is a set that can be gossiped. It may have more than it was given, and never has less.
// It goes by the shards' ids, so it means the same whichever table its reader has.
type Shards struct {
	folded uint64 // a bit for each id, modulo 64
	exact  string // if not empty, one of the forms below and then the ids in that form
}

const (
	formBits = 1 // a bit for each id from 0 on
	formGaps = 2 // each id less the one before it, as a varint
)

// ShardsOf returns the set of exactly these shards, in the shorter form.
func ShardsOf(ids ...ident.Shard) (s Shards) {
	if len(ids) == 0 {
		return s
	}
	form, last := []byte{formGaps}, ident.Shard(0)
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		s.folded |= 1 << (id % 64)
		form, last = binary.AppendUvarint(form, uint64(id-last)), id
	}
	if size := 2 + int(last/8); size < len(form) {
		form = make([]byte, size)
		form[0] = formBits
		for _, id := range ids {
			form[1+id/8] |= 1 << (id % 8)
		}
	}
	s.exact = string(form)
	return s
}

// Folded is the set in 64 bits. With each shard it has those whose ids are the same modulo 64.
func (s Shards) Folded() Shards { return Shards{folded: s.folded} }

// has goes by the 64 bits alone if it cannot read the rest.
func (s Shards) has(shard ident.Shard) bool {
	if s.folded&(1<<(shard%64)) == 0 {
		return false
	}
	if len(s.exact) < 2 {
		return true
	}
	switch ids := []byte(s.exact[1:]); s.exact[0] {
	case formBits:
		return int(shard/8) < len(ids) && ids[shard/8]&(1<<(shard%8)) != 0
	case formGaps:
		for id := uint64(0); len(ids) > 0; {
			gap, n := binary.Uvarint(ids)
			if id += gap; n <= 0 || id == uint64(shard) {
				return true
			}
			ids = ids[n:]
		}
		return false
	}
	return true
}
