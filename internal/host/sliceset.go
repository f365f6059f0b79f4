package host

import (
	"math/bits"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// sliceSet is a set of slices, as a bitmap of the span between its least and its greatest.
// The zero value is empty.
type sliceSet struct {
	first int // the number of words[0], among those of all slices
	words []uint64
}

func (s *sliceSet) add(slice ident.Slice) {
	word := int(slice / 64)
	if len(s.words) == 0 {
		s.first = word
	} else if word < s.first {
		s.first, s.words = word, append(make([]uint64, s.first-word), s.words...)
	}
	for word >= s.first+len(s.words) {
		s.words = append(s.words, 0)
	}
	s.words[word-s.first] |= 1 << (slice % 64)
}

func (s *sliceSet) has(slice ident.Slice) bool {
	i := int(slice/64) - s.first
	return i >= 0 && i < len(s.words) && s.words[i]&(1<<(slice%64)) != 0
}

// takeAfter removes the first slice after that one, going round to the least if there is none.
func (s *sliceSet) takeAfter(last ident.Slice) (slice ident.Slice, ok bool) {
	for _, from := range [...]int{int(last) + 1, 0} {
		for i := max(from/64-s.first, 0); i < len(s.words); i++ {
			word, base := s.words[i], 64*(s.first+i)
			if from > base {
				word &= ^uint64(0) << (from - base)
			}
			if word != 0 {
				bit := bits.TrailingZeros64(word)
				s.words[i] &^= 1 << bit
				return ident.Slice(base + bit), true
			}
		}
	}
	return 0, false
}
