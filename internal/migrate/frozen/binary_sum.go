package frozen

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// A form may begin with a checksum or a length of the rest. That changes with any field, and would pass for a new version in
// binary_gained.go. So it is blanked there, if it is proved: both the stored form and the reader's have the right one, in the same place.

// leadingSum is where that word ends, or 0 if there is none.
type leadingSum int

const (
	sumSize   = 4
	maxSumEnd = 16 // which leaves room for a magic number and a version before it
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// sumsOf returns the words that may end at a place in a form.
func sumsOf(form []byte, end int) [4]uint32 {
	rest := form[end:]
	return [...]uint32{checksum(rest), crc32.Checksum(rest, castagnoli), uint32(len(rest)), uint32(len(form))}
}

func leadingSumOf(stored, written []byte) leadingSum {
	for end := sumSize; end < min(len(stored), len(written), maxSumEnd+1); end++ {
		if bytes.Equal(stored[:end], written[:end]) {
			continue
		}
		was, is := sumsOf(stored, end), sumsOf(written, end)
		for i := range was {
			for _, order := range [...]binary.ByteOrder{binary.BigEndian, binary.LittleEndian} {
				if order.Uint32(stored[end-sumSize:]) == was[i] && order.Uint32(written[end-sumSize:]) == is[i] {
					return leadingSum(end)
				}
			}
		}
	}
	return 0
}

// blank returns a copy of a form, with zeros for the word.
func (end leadingSum) blank(form []byte) []byte {
	form = bytes.Clone(form)
	if end > 0 && len(form) >= int(end) {
		clear(form[end-sumSize : end])
	}
	return form
}
