package membership

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Shards is a set that can be gossiped. It goes by the shards' ids, so it means the same whichever table its reader has.
type Shards struct {
	form string // if not empty, one of the forms below and then the ids in that form
}

const (
	formBits   = 1 // a bit for each id from 0 on
	formGaps   = 2 // each id less the one before it, as a varint
	formDigest = 3 // only a hash of one of those: see [largeSets]

	digestSize = 5
)

// ShardsOf returns the set of exactly these shards, in the shorter form.
func ShardsOf(ids ...ident.Shard) Shards {
	if len(ids) == 0 {
		return Shards{}
	}
	form, last := []byte{formGaps}, ident.Shard(0)
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		form, last = binary.AppendUvarint(form, uint64(id-last)), id
	}
	if size := 2 + int(last/8); size < len(form) {
		form = make([]byte, size)
		form[0] = formBits
		for _, id := range ids {
			form[1+id/8] |= 1 << (id % 8)
		}
	}
	return Shards{string(form)}
}

// digest stands for the set where that does not fit.
func (s Shards) digest() Shards {
	return Shards{string(binary.BigEndian.AppendUint64([]byte{formDigest}, xxhash.Sum64String(s.form))[:digestSize])}
}

func (s Shards) isDigest() bool { return len(s.form) == digestSize && s.form[0] == formDigest }

// has is true of every shard if it cannot read the set, so that no replica that waits counts as a vote.
func (s Shards) has(shard ident.Shard) bool {
	if len(s.form) < 2 {
		return s.form != ""
	}
	switch ids := []byte(s.form[1:]); s.form[0] {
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
