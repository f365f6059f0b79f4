package runs

import (
	"bytes"
	"slices"
)

// Span is the keys from Start up to, but not including, End. A nil End is no limit.
type Span struct{ Start, End []byte }

// below reports whether a key comes before the end of a span.
func below(key, end []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }

// after is the least key that is greater.
func after(key []byte) []byte { return append(slices.Clip(key), 0) }

func (s Span) contains(key []byte) bool { return bytes.Compare(s.Start, key) <= 0 && below(key, s.End) }

func (s Span) empty() bool { return !below(s.Start, s.End) }

// within is the part of s that lies in o.
func (s Span) within(o Span) Span {
	if bytes.Compare(o.Start, s.Start) > 0 {
		s.Start = o.Start
	}
	if o.End != nil && below(o.End, s.End) {
		s.End = o.End
	}
	return s
}

// kinds gives the first kind that the span may have, and the one after its last.
func (s Span) kinds() (first, end int) {
	if end = kinds; s.End != nil {
		end = kindOf(s.End) + 1
	}
	return kindOf(s.Start), end
}

const kinds = 256

func kindOf(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

// union sorts spans that have an End, and joins those that meet.
func union(spans []Span) (joined []Span) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return bytes.Compare(a.Start, b.Start) }) {
		if last := len(joined) - 1; last < 0 || below(joined[last].End, s.Start) {
			joined = append(joined, s)
		} else if below(joined[last].End, s.End) {
			joined[last].End = s.End
		}
	}
	return joined
}
