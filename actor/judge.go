package actor

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/schema"
)

// To replace or delete an item counts as reading it. It may hold what a later release has added, and this handler knows nothing of.

// judge fails for a stored value that this release could not read.
func (c *collection) judge(name string, data []byte) error {
	return c.conversions.judge(data, c.value, "a value of the collection "+name, "actor.Holds")
}

// End must take no longer for a million items than a handler may for one scan. So it judges this much of each collection, and
// the rest by the shapes that its items have had, which are the stamp of its length.
const (
	judgedItems = MaxScan
	judgedBytes = 1 << 20
)

// judgeEnd fails if the actor has items that this release could not read.
func (e *effects) judgeEnd() error {
	for from := ""; ; {
		var next app.Row
		if err := e.rows.Scan(from, app.AfterKeys, func(r app.Row) bool { next = r; return false }); err != nil || next.Name == "" {
			return err
		} else if items := app.FirstOfCollection(next.Name); items != "" {
			from = items + app.AfterKeys
			continue
		}
		name := strings.TrimSuffix(next.Name, app.LengthRow(""))
		if err := e.judgeCollection(name, next.Value); err != nil {
			return fmt.Errorf("cannot end the actor: %w", err)
		}
		from = next.Name + "\x00"
	}
}

func (e *effects) judgeCollection(name string, length []byte) (misfit error) {
	c := e.collections[name]
	if c == nil {
		return fmt.Errorf("it has items in the collection %q, which this program does not hold; to discard them, give actor.Holds a collection of that name whose values are actor.Dropped, or if a later release added it, %w", name, app.ErrNewer)
	} else if c.value == reflect.TypeFor[Dropped]() {
		return nil
	}
	count, size, all := 0, 0, true
	err := e.rows.Scan(app.ItemRow(name, ""), app.ItemRow(name, app.AfterKeys), func(r app.Row) bool {
		if all = count < judgedItems && size < judgedBytes; all {
			count, size, misfit = count+1, size+len(r.Value), c.judge(name, r.Value)
		}
		return all && misfit == nil
	})
	if _, shapes := app.CutStamp(length); err == nil && !all && slices.ContainsFunc(shapes, c.doubts) {
		return fmt.Errorf("the collection %q has had values with a field that %v lacks or has retyped, and has too many to check; declare the field as actor.Dropped, delete the items first, or if a later release added it, %w", name, c.value, app.ErrNewer)
	} else if err != nil {
		return err
	}
	return misfit
}

// doubts reports whether no form of the collection's values covers a shape.
func (c *collection) doubts(shape []byte) bool {
	return !schema.Covers(c.value, shape) && !slices.ContainsFunc(c.conversions, func(c Conversion) bool { return schema.Covers(c.from, shape) })
}

// withShapeOf adds that of an item, if it has one, to the shapes that a collection's items have had.
func withShapeOf(item []byte, shapes [][]byte) [][]byte {
	if shape := schema.ShapeIn(item); shape != nil && !slices.ContainsFunc(shapes, func(s []byte) bool { return bytes.Equal(s, shape) }) {
		return append(shapes, shape)
	}
	return shapes
}
