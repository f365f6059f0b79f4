package journal

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// TimersBefore lists in order the first few of the actor's timers that are due before a time and were set by a position, saved or not.
// It leaves out the parked, the sequels of calls, which have no time, and those that skip names. It need not ask skip about one twice.
func (a *Actor) TimersBefore(dueMs int64, setBy ident.Position, skip func(Firing) bool) (earlier []Firing, err error) {
	absent := a.absences()
	if dueMs <= absent.noTimerBeforeMs {
		return nil, nil
	}
	self, _ := ident.ParseActor(a.address)
	nextMs := dueMs // where the next search must begin
	consider := func(name string) {
		row, failure := a.Timer(name)
		if err = cmp.Or(err, failure); row == nil || row.Parked || row.Service != "" || row.DueMs >= dueMs {
			return
		}
		if f := (Firing{self, name, max(row.DueMs, 0), ident.Position(row.SetAt)}); f.SetAt > setBy {
			nextMs = min(nextMs, f.DueMs)
		} else if !skip(f) {
			earlier, nextMs = append(earlier, f), min(nextMs, f.DueMs)
		}
	}
	unsaved := a.unsaved.names(kindTimer) // before the disk is read, which they may reach meanwhile
	slices.Sort(unsaved)
	unsaved = slices.Compact(unsaved)
	rest := disk.Span{Start: Timers.from(a.slice, absent.noTimerBeforeMs).Start, End: Timers.from(a.slice, dueMs).Start}
	failure := walk(a.s.DB, rest, func(it *disk.Iterator) error {
		for ok := it.First(); ok && len(earlier) <= fewTimers && err == nil; ok = it.Next() {
			f, _, err := firingAt(it, len(rest.End))
			if err != nil {
				return err
			} else if _, changed := slices.BinarySearch(unsaved, f.Name); f.Actor == self && !changed && (f.SetAt > setBy || !skip(f)) {
				consider(f.Name)
			}
		}
		return nil
	})
	for _, name := range unsaved {
		consider(name)
	}
	if err := cmp.Or(a.s.checked(failure), err); err != nil {
		return nil, err
	}
	slices.SortFunc(earlier, firingOrder)
	absent.noTimerBeforeMs = nextMs
	return earlier[:min(len(earlier), fewTimers)], nil
}

// After reports whether a timer comes after another of its actor's.
func (f Firing) After(other Firing) bool { return firingOrder(f, other) > 0 }

// firingOrder is that of one actor's rows in an agenda.
func firingOrder(a, b Firing) int {
	return cmp.Or(cmp.Compare(a.DueMs, b.DueMs), cmp.Compare(a.Name, b.Name))
}
