package actor

import (
	"cmp"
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
	if schema.SurelyFits(data, c.value) {
		return nil
	}
	return c.conversions.judge(data, c.value, "a value of the collection "+name, "actor.Holds")
}

// End should take no longer for a million items than a handler may for one scan. So it judges this much of each collection, and
// the rest only if the [census] has a shape that gives a reason to.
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
	doubted := slices.DeleteFunc(censusIn(length), func(g group) bool { return !c.doubts(g.shape) })
	count, size, left := 0, 0, doubted.items()
	err := e.rows.Scan(app.ItemRow(name, ""), app.ItemRow(name, app.AfterKeys), func(r app.Row) bool {
		sampled, shape := count < judgedItems && size < judgedBytes, schema.ShapeIn(r.Value)
		if !sampled && left == 0 {
			return false
		}
		suspect := doubted.find(shape) >= 0
		if suspect {
			left--
		}
		if sampled || suspect || shape == nil { // an overfull turn saves items without the shapes that it has counted
			count, size, misfit = count+1, size+len(r.Value), c.judge(name, r.Value)
		}
		return misfit == nil
	})
	return cmp.Or(err, misfit)
}

// doubts reports whether no form of the collection's values covers a shape.
func (c *collection) doubts(shape []byte) bool {
	return !schema.Covers(c.value, shape) && !slices.ContainsFunc(c.conversions, func(c Conversion) bool { return schema.Covers(c.from, shape) })
}
