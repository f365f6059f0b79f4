package runs

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Each section has a Bloom filter of its keys. So the filters are in the order of the keys, and those of a busy
// actor's ids can stay in the cache, at two bytes an id, while those of a billion quiet actors are never read.
//
// A key has all its bits in one line, so a look costs one cache miss. About 1 in 700 absent keys passes.
// The hash and the choice of bits are part of the disk format.
const (
	lineSize    = 32
	keysInLine  = 16
	wordsInLine = lineSize / 8
)

// keyHash saves hashing a key anew for each file, since a disk's files share their seed.
type keyHash struct {
	key       []byte
	seed, sum uint64
}

func (h *keyHash) under(seed uint64) uint64 {
	if h.sum == 0 || h.seed != seed {
		h.seed, h.sum = seed, hashOf(h.key, seed)
	}
	return h.sum
}

func hashOf(key []byte, seed uint64) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(seed)
	_, _ = d.Write(key) // never fails
	return d.Sum64()
}

// lineOf goes by the top 16 bits of a hash, and bitsOf by the others.
func lineOf(filter []byte, hash uint64) []byte {
	return filter[hash>>48*uint64(len(filter)/lineSize)>>16*lineSize:][:lineSize]
}

func bitsOf(hash uint64, word int) uint64 {
	hash >>= 12 * word
	return 1<<(hash%64) | 1<<(hash>>6%64)
}

func appendFilter(b []byte, hashes []uint64) []byte {
	start := len(b)
	b = append(b, make([]byte, (len(hashes)+keysInLine-1)/keysInLine*lineSize)...)
	for _, hash := range hashes {
		line := lineOf(b[start:], hash)
		for i := range wordsInLine {
			binary.LittleEndian.PutUint64(line[8*i:], binary.LittleEndian.Uint64(line[8*i:])|bitsOf(hash, i))
		}
	}
	return b
}

func mayHave(filter []byte, hash uint64) bool {
	line, missing := lineOf(filter, hash), uint64(0)
	for i := range wordsInLine {
		missing |= bitsOf(hash, i) &^ binary.LittleEndian.Uint64(line[8*i:])
	}
	return missing == 0
}
