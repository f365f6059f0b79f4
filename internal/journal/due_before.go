package journal

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// fewTimers is how many of one actor's timers [Agendas.DueBefore] reads, and [TimerOrder.Before] lists.
const fewTimers = 16

// DueBefore lists the committed timers that the actor of one has ahead of it in [Timers], from a time on
// and in order. It lists none, and reports false, if the actor has more than a few or the session has ended.
func (s *Agendas) DueBefore(f Firing, fromMs int64) (earlier []Firing, all bool) {
	rows, read := ownerOf(f.Actor).all(kindTimer), 0
	err := s.walk(rows, func(it *disk.Iterator) error {
		for ok := it.First(); ok && read <= fewTimers; ok, read = it.Next(), read+1 {
			var row pb.Timer
			if value, err := it.Value(); err != nil {
				return err
			} else if err := decode(it.Key(), value, &row); err != nil {
				return err
			}
			e := Firing{f.Actor, string(it.Key()[len(rows.Start):]), max(row.DueMs, 0), ident.Position(row.SetAt)}
			if !IsCall(&row) && !row.Parked && e.DueMs >= fromMs && firingOrder(e, f) < 0 {
				earlier = append(earlier, e)
			}
		}
		return nil
	})
	if s.checked(err) != nil || read > fewTimers {
		return nil, false
	}
	slices.SortFunc(earlier, firingOrder)
	return earlier, true
}
