package actor

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// census says how many of a collection's items have each schema, so that End need not read them all. It is the stamp of
// the collection's length, and part of the disk format. Each part of that is a group:
//
//	how many items (uvarint) | schemaMark | their schema
//
// It may count too few, since it leaves out the items that are old or that the sweep has rewritten, but never too many.
type census []group

// schemaMark tells a group from one of old items, which has their shape.
const schemaMark = 0x7f

type group struct {
	items  int
	schema []byte
}

func censusIn(length []byte) (c census) {
	_, parts := app.CutStamp(length)
	for _, part := range parts {
		if items, n := binary.Uvarint(part); n > 0 && n < len(part) && part[n] == schemaMark {
			c = append(c, group{int(items), part[n+1:]})
		}
	}
	return c
}

func (c census) on(length []byte) []byte {
	parts := make([][]byte, len(c))
	for i, g := range c {
		parts[i] = append(append(binary.AppendUvarint(nil, uint64(g.items)), schemaMark), g.schema...)
	}
	return app.Stamped(length, parts...)
}

// add counts some more items of a schema, or fewer. Those that have none are not counted.
func (c census) add(schema []byte, items int) census {
	if i := c.find(schema); i >= 0 {
		c[i].items += items
	} else if len(schema) > 0 {
		c = append(c, group{items, schema})
	}
	return slices.DeleteFunc(c, func(g group) bool { return g.items <= 0 })
}

func (c census) find(schema []byte) int {
	return slices.IndexFunc(c, func(g group) bool { return bytes.Equal(g.schema, schema) })
}

func (c census) items() (sum int) {
	for _, g := range c {
		sum += g.items
	}
	return sum
}
