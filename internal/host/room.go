package host

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A node whose disk is full stops. So a shard whose disks are nearly full holds turns back:
//
//   - when room is low, those that are large, and mail and timers that multiply;
//   - when it is spent, all but those that delete, and mail that causes no more;
//   - when it is gone, that mail too. Only such mail can have used the room before that, so
//     a backlog that fills the disk can still drain, as fast as its history expires.
//
// A turn is judged by what its handler did, and one that is held is dropped as a crash would drop it.
// That is no failure, and parks nothing. History expires, and outboxes are trimmed, without any turn.

const (
	// smallGrowth is what a turn may add while room is low.
	smallGrowth = 4 << 10
	// turnOverhead is roughly what any turn adds, for its record and its id.
	turnOverhead = 256
)

const noRoom = "the disks of the actor's shard are nearly full, and the message is not applied; retry when an operator has made room"

var (
	errNoRoom = api.Errorf(api.CodeOverloaded, noRoom)
	// Mail that is refused for overload keeps its credit, which mail that would pass needs.
	errNoRoomForMail = api.Errorf(api.CodePredecessorMissing, noRoom)
)

func (sh *shard) room() ident.Room { return sh.RoomFor(sh.session.Shard()) }

// checkRoom says why there is no space for a turn. A refusal has no output.
func (a *activation) checkRoom(j *job, out *app.Output, refused bool) error {
	room := a.shard.room()
	if room == ident.RoomAmple {
		return nil
	}
	stored, growth := len(a.journal.State().Data), turnOverhead
	if j.kind == sendJob { // any other message only moves to the history
		growth += len(j.body)
	}
	deletes := out.Ends && stored > 0
	if !refused {
		net, err := a.netChange(out)
		if err != nil {
			return err
		}
		growth += net.bytes - stored
		deletes = (deletes || net.deletes) && !net.addsToRows
	}
	switch small, more := growth <= smallGrowth, offspring(out); {
	case growth <= 0,
		small && deletes,
		small && room <= ident.RoomSpent && j.from != "" && more == 0,
		small && room == ident.RoomLow && (j.kind == sendJob || more <= 1):
		return nil
	case j.from != "" && j.order == nil:
		return errNoRoomForMail
	}
	return errNoRoom
}

// change is what an output does to the space that its actor takes.
type change struct {
	bytes      int  // that it writes, less the items and timers that it deletes or replaces
	deletes    bool // an item or a timer that was there
	addsToRows bool // some row is new, or longer than it was
}

func (a *activation) netChange(out *app.Output) (c change, err error) {
	kept, freed := *out, app.Output{}
	kept.Rows, kept.Timers = nil, nil
	for _, row := range out.Rows {
		old, err := a.journal.Get(row.Name)
		if err != nil {
			return c, err
		} else if old != nil {
			freed.Rows = append(freed.Rows, &app.Row{Name: row.Name, Value: old})
		}
		c.deletes = c.deletes || old != nil && row.Value == nil
		c.addsToRows = c.addsToRows || len(row.Value) > len(old)
		if row.Value != nil {
			kept.Rows = append(kept.Rows, row)
		}
	}
	last := offspring(out) == 0 // or a chain of turns that each cancel a time-out would never be held
	for _, timer := range out.Timers {
		if timer.Message != "" {
			kept.Timers = append(kept.Timers, timer)
		} else if set, err := a.journal.Timer(timer.Name); err != nil {
			return c, err
		} else if set != nil && last {
			c.deletes, freed.Timers = true, append(freed.Timers, app.Timer{Name: timer.Name, Message: set.Message, Body: set.Body})
		}
	}
	c.bytes = kept.Size() - freed.Size()
	return c, nil
}

// offspring is how many more turns an output asks for.
func offspring(out *app.Output) int {
	n := len(out.Sends)
	for _, timer := range out.Timers {
		if timer.Message != "" {
			n++
		}
	}
	return n
}
