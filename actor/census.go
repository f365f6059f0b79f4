package actor

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// census says how many of a collection's items have each shape, so that End need not read them all. It is the stamp of
// the collection's length, and part of the disk format. Each part of that is a group:
//
//	how many items (uvarint) | their shape
type census []group

type group struct {
	items int
	shape []byte
}

func censusIn(length []byte) (c census) {
	_, parts := app.CutStamp(length)
	for _, part := range parts {
		if items, n := binary.Uvarint(part); n > 0 {
			c = append(c, group{int(items), part[n:]})
		}
	}
	return c
}

func (c census) on(length []byte) []byte {
	parts := make([][]byte, len(c))
	for i, g := range c {
		parts[i] = append(binary.AppendUvarint(nil, uint64(g.items)), g.shape...)
	}
	return app.Stamped(length, parts...)
}

// add counts some more items of a shape, or fewer. Those that have none are not counted.
func (c census) add(shape []byte, items int) census {
	if i := c.find(shape); i >= 0 {
		c[i].items += items
	} else if len(shape) > 0 {
		c = append(c, group{items, shape})
	}
	return slices.DeleteFunc(c, func(g group) bool { return g.items <= 0 })
}

func (c census) find(shape []byte) int {
	return slices.IndexFunc(c, func(g group) bool { return bytes.Equal(g.shape, shape) })
}

func (c census) items() (sum int) {
	for _, g := range c {
		sum += g.items
	}
	return sum
}
