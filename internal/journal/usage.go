package journal

import (
	"bytes"
	"context"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// usageSteps is how many rows and seeks one page of [Browser.Usage] may take, and how many KiB.
const usageSteps = 16 << 10

// Usage counts a page of the rows of every nth slice. It ends no later than the shard.
// Its cursor is a slice, a kind, and what follows the slice in a row's key.
func (s *Browser) Usage(ctx context.Context, nth ident.Slice, from Cursor) (_ map[string]api.TypeUsage, next Cursor, err error) {
	count := &usageCount{types: map[string]api.TypeUsage{}}
	rest := ident.Range{Start: from.Slice(), End: s.desc.Range.End}
	err = s.read(ctx, func() (err error) {
		var used []kind // most are empty, and need no look at each slice
		for _, k := range kinds {
			if err := walk(s.DB, span(k, rest), func(it *disk.Iterator) error {
				if it.First() {
					used = append(used, k)
				}
				return nil
			}); err != nil {
				return err
			}
		}
		next, err = count.page(s.DB, used, nth, from, rest)
		return err
	})
	return count.types, next, err
}

type usageCount struct {
	types map[string]api.TypeUsage
	steps int
}

func (c *usageCount) page(db disk.Reader, used []kind, nth ident.Slice, from Cursor, rest ident.Range) (next Cursor, _ error) {
	for slice := (rest.Start + nth - 1) / nth * nth; slice < rest.End; slice += nth {
		for _, k := range used {
			place, rows := append(CursorAt(slice), byte(k)), sliceSpan(k, slice)
			if within, ok := bytes.CutPrefix(from, place); ok {
				rows.Start = slices.Concat(rows.Start, within)
			} else if bytes.Compare(place, from) < 0 {
				continue
			} else if c.steps >= usageSteps {
				return place, nil
			}
			c.steps += 8 // an iterator costs about so many rows
			err := walk(db, rows, func(it *disk.Iterator) error {
				for ok := it.First(); ok; ok = it.Next() {
					if c.steps >= usageSteps {
						next = slices.Concat(place, it.Key()[sliceKeyLen:])
						break
					}
					value, err := it.Value()
					if err != nil {
						return err
					}
					c.add(it.Key(), len(value))
				}
				return nil
			})
			if next != nil || err != nil {
				return next, err
			}
		}
	}
	return CursorAt(rest.End), nil
}

func (c *usageCount) add(key []byte, valueBytes int) {
	c.steps += 1 + valueBytes>>10
	k, row := kind(key[0]), api.Stored{Rows: 1, Bytes: int64(len(key) + valueBytes)}
	actor, _, ofActor := cutActor(key[sliceKeyLen:])
	var use api.TypeUsage
	switch {
	case k == kindHead:
		use.States = row
	case k == kindItem:
		use.Items = row
	case historyRing.has(k):
		use.History = row
	case k.isReceipt():
		use.IDs = row
	default: // in the other kinds, an order comes before the actor, or there is none
		use.Pending = row
		ofActor = ofActor && slices.Contains([]kind{kindSent, kindReceived, kindTimer, kindParked}, k)
	}
	if !ofActor {
		actor.Type = ""
	}
	c.types[actor.Type] = c.types[actor.Type].Plus(use, 1)
}
