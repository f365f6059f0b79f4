package gateway

import (
	"encoding/binary"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// unparsedBatch counts the sends of a batch that is turned away, as its bytes pass on their way to being discarded.
// It keeps none of them, since the refusal may be for lack of memory.
type unparsedBatch struct {
	outcome api.Code
	packed  bool // to unpack it would take memory
	frame   bool
	head    []byte // of a frame, which begins with its count

	depth, entries    int
	inString, escaped bool
}

func (b *unparsedBatch) Write(p []byte) (int, error) {
	switch {
	case b.packed:
	case b.frame:
		b.head = append(b.head, p[:min(len(p), binary.MaxVarintLen64-len(b.head))]...)
	default:
		b.scan(p)
	}
	return len(p), nil
}

// scan counts the objects in the list of {"sends": [...]}.
func (b *unparsedBatch) scan(p []byte) {
	for _, c := range p {
		switch {
		case b.escaped:
			b.escaped = false
		case c == '"':
			b.inString = !b.inString
		case b.inString:
			b.escaped = c == '\\'
		case c == '{' || c == '[':
			if b.depth++; b.depth == 3 {
				b.entries++
			}
		case c == '}' || c == ']':
			b.depth--
		}
	}
}

// sends is how many it is known to have: one at least.
func (b *unparsedBatch) sends() int {
	stated, _ := binary.Uvarint(b.head)
	return int(min(max(stated, uint64(b.entries), 1), api.MaxBatchSends))
}
