package host

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A node whose disk is full stops. So a shard whose disks are nearly full holds turns back:
//
//   - when room is low, those that are large, and mail and timers that multiply;
//   - when it is spent, all but those that delete, and mail that causes no more;
//   - when it is gone, all that free less than they add. So a backlog of mail that
//     fills the disk can still drain, as fast as its history expires.
//
// What a turn frees comes back only later, and news of a level takes a while. So at any level, all
// that a turn writes must also fit in the disk's allowance: see [disk.Disk.Spend].
//
// A turn is judged by what its handler did, and one that is held is dropped as a crash would drop it.
// That is no failure, and parks nothing. History expires, and outboxes are trimmed, without any turn.

const (
	// smallGrowth is what a turn may add while room is low.
	smallGrowth = 4 << 10
	// turnOverhead is roughly what a turn's rows take beside their keys.
	turnOverhead = 256
)

const noRoom = "the disks of the actor's shard are nearly full, or have too little room for so many writes at once, and the message is not applied; retry, and if this lasts, have an operator make room"

var (
	errNoRoom = api.Errorf(api.CodeOverloaded, noRoom)
	// Mail that is refused for overload keeps its credit, which mail that would pass needs.
	errNoRoomForMail = api.Errorf(api.CodePredecessorMissing, noRoom)
)

// Room is what a shard's disks can take.
type Room struct {
	Level    ident.Room
	Replicas int
	Disk     *disk.Disk // this node's; nil sets no limit
}

func (r Room) spend(bytes int, background bool) bool {
	return r.Disk == nil || r.Disk.Spend(r.Level, max(r.Replicas, 1), bytes, background)
}

// Uncommitted is how many bytes its shards have yet to save.
func (h *Host) Uncommitted() (bytes int64) {
	for _, sh := range *h.shards.Load() {
		bytes += sh.session.Uncommitted()
	}
	return bytes
}

func (sh *shard) disks() Room { return sh.RoomFor(sh.session.Shard()) }

func (sh *shard) room() ident.Room { return sh.disks().Level }

// checkRoom says why there is no space for a turn. A refusal has no output.
func (a *activation) checkRoom(j *job, out *app.Output, refused bool) error {
	room, written := a.shard.disks(), a.overhead(j)+len(j.body)+len(j.result.GetData())
	if !refused {
		written += out.Size()
	}
	switch allowed, err := a.allowedAt(room.Level, j, out, refused); {
	case err != nil:
		return err
	case allowed && room.spend(written, false):
		return nil
	}
	return noRoomFor(j)
}

// overhead is roughly what any turn adds, for its record and its id.
func (a *activation) overhead(j *job) int { return turnOverhead + 2*(len(a.actor.Key)+len(j.id)) }

func noRoomFor(j *job) error {
	if j.from != "" && j.order == nil {
		return errNoRoomForMail
	}
	return errNoRoom
}

// allowedAt judges a turn by what it adds once all that it replaces has been freed.
func (a *activation) allowedAt(room ident.Room, j *job, out *app.Output, refused bool) (bool, error) {
	if room == ident.RoomAmple {
		return true, nil
	}
	stored, growth := len(a.journal.State().Data), a.overhead(j)
	if j.kind == sendJob || j.redo() != nil { // any other message only moves to the history
		growth += len(j.body)
	}
	deletes := out.Ends && stored > 0
	if !refused {
		net, err := a.netChange(out)
		if err != nil {
			return false, err
		}
		if growth += net.bytes - stored; out.Ends && growth > 0 {
			freed, err := a.journal.FreedByEnd(out.Erases, growth)
			if err != nil {
				return false, err
			}
			growth, deletes = growth-freed, deletes || freed > 0
		}
		deletes = (deletes || net.deletes) && !net.addsToRows
	}
	small, more := growth <= smallGrowth, offspring(out)
	return growth <= 0 ||
		small && room <= ident.RoomSpent && (deletes || j.from != "" && more == 0) ||
		small && room == ident.RoomLow && (j.kind == sendJob || more <= 1), nil
}

// hasRoomFor reports whether the disks can take what an attempt finds. That is kept whatever their room, so this is the last time to ask.
func (c *caller) hasRoomFor(call *pb.Timer) bool {
	room, ifFailed, ifAnswered := c.shard.disks(), call.SizeVT(), int(c.kept.Load())
	if call.BulkApart {
		ifFailed -= len(call.Request) + len(call.Body)
	}
	return room.Level < ident.RoomGone && room.spend(turnOverhead+max(ifFailed, ifAnswered), false)
}

// park saves a message as parked, unless there is no room for that second copy of it.
func (a *activation) park(j *job, p *pb.Stuck, saved func()) error {
	if err := spendOnParking(a.shard, j, p); err != nil {
		return err
	}
	return a.aside(j, journal.Park(p), saved)
}

func spendOnParking(sh *shard, j *job, p *pb.Stuck) error {
	room, size := sh.disks(), turnOverhead+p.SizeVT()
	if allowed := room.Level == ident.RoomAmple || room.Level == ident.RoomLow && size <= smallGrowth; !allowed || !room.spend(size, true) {
		return noRoomFor(j)
	}
	return nil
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
