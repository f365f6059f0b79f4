package actor

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// To replace or delete an item counts as reading it. It may hold what a later release has added, and this handler knows nothing of.

// These bound a page of the items that End judges. Each page has the time limit to itself, so that a collection may be of any size.
const (
	judgedItems = 256
	judgedBytes = 64 << 10
)

// judgeEnd fails if the actor has items that this release could not read. It takes an [app.Input]'s Renew.
func (e *effects) judgeEnd(renew func() error) error {
	for from := ""; ; {
		var next app.Row
		if err := e.rows.Scan(from, app.AfterKeys, func(r app.Row) bool { next = r; return false }); err != nil || next.Name == "" {
			return err
		} else if items := app.FirstOfCollection(next.Name); items != "" {
			from = items + app.AfterKeys
			continue
		}
		name := strings.TrimSuffix(next.Name, app.LengthRow(""))
		if err := e.judgeCollection(name, next.Value, renew); err != nil {
			return fmt.Errorf("cannot end the actor: %w", err)
		}
		from = next.Name + "\x00"
	}
}

// judgeCollection reads every item, but for those whose schema proves that they can be read.
func (e *effects) judgeCollection(name string, length []byte, renew func() error) error {
	c := e.collections[name]
	if c == nil {
		return fmt.Errorf("it has items in the collection %q, which this program does not hold; to discard them, give actor.Holds a collection of that name whose values are actor.Dropped, or if a later release added it, %w", name, app.ErrNewer)
	}
	proven := slices.DeleteFunc(censusIn(length), func(g group) bool { return !c.codec.ReadsAll(g.schema) })
	items, err := app.Length(length)
	if err != nil || proven.items() == items || c.typ == reflect.TypeFor[Dropped]() {
		return err
	}
	for next := app.ItemRow(name, ""); ; {
		var page []app.Row
		size := 0
		err := e.rows.Scan(next, app.ItemRow(name, app.AfterKeys), func(r app.Row) bool {
			page, size = append(page, r), size+len(r.Value)
			return len(page) < judgedItems && size < judgedBytes
		})
		if err == nil && renew != nil {
			err = renew()
		}
		if err != nil || len(page) == 0 {
			return err
		}
		for _, r := range page {
			if err := c.judge(r.Value); err != nil {
				return err
			}
		}
		next = page[len(page)-1].Name + "\x00"
	}
}
