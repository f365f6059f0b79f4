package bench

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// maxStateBytes leaves room for the rest of a message of 1 MiB.
const maxStateBytes = 1_040_000

var goods = []string{"coffee, not roasted", "bicycle frames", "cotton shirts", "solar panels", "frozen shrimp", "ceramic tiles", "wind turbine parts"}

// digest stands for a shipment's manifest, which is too large to keep. It is zero if there is none.
type digest uint64

func digestOf(manifest []byte) digest { return digest(xxhash.Sum64(manifest)) }

// UnmarshalJSON implements [json.Unmarshaler].
func (d *digest) UnmarshalJSON(manifest []byte) error {
	if string(manifest) != "[]" { // which Parcelwise in Python shows, where Go leaves the field out
		*d = digestOf(manifest)
	}
	return nil
}

// appendManifest appends about StateBytes of random lines, spelled as Parcelwise will
// give them back. They are records and not one long string, which would cost next to
// nothing to decode.
func (r *source) appendManifest(b []byte) []byte {
	end := len(b) + r.StateBytes
	for separator := '['; len(b) < end; separator = ',' {
		b = fmt.Appendf(b, `%c{"marks":"%016x","goods":%q,"pieces":%d,"grams":%d,"value_cents":%d}`, separator,
			r.random.Uint64(), goods[r.random.IntN(len(goods))], 1+r.random.IntN(500), 1+r.random.IntN(1e6), 1+r.random.IntN(1e7))
	}
	return append(b, ']')
}
