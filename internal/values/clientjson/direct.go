package clientjson

import (
	"encoding/binary"
	"reflect"
)

// Most messages and replies are a few strings and numbers, and a general library spends more on setting out than on those.
// So [reader] and [writer] take such types directly. They only ever accept: at anything unusual they give up, and
// the library has the last word, and words every error. What they accept must come out just as it would from that.

// isDirect reports whether they know all of a type's nodes.
func (a *analysis) isDirect() bool {
	if a.custom || a.dynamic || a.irregular || a.unbounded || a.maps || a.arrays || a.ambiguous || a.lossy != nil {
		return false
	}
	for _, n := range a.nodes {
		if len(n.fields) > 64 || n.typ.Kind() == reflect.Slice && n.elem.typ.Kind() == reflect.Uint8 {
			return false
		}
	}
	return true
}

const ones, highBits = 0x0101010101010101, 0x8080808080808080

// isBare reports whether a text is printable ASCII that JSON neither reads nor writes with an escape. It takes eight bytes at a time.
func isBare(text []byte) bool {
	var found uint64
	for ; len(text) >= 8; text = text[8:] {
		found |= unusual(binary.LittleEndian.Uint64(text))
	}
	last := uint64(' ' * ones)
	for _, c := range text {
		last = last<<8 | uint64(c)
	}
	return (found|unusual(last))&highBits == 0
}

// unusual sets a high bit if a byte is not ASCII, is below a space, or is one of \ " & < >. Each of the last two pairs differs by one bit.
func unusual(w uint64) uint64 {
	return w | (w - ' '*ones) | ((w ^ '\\'*ones) - ones) | ((w | 4*ones ^ '&'*ones) - ones) | ((w | 2*ones ^ '>'*ones) - ones)
}
