package node

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
)

// watchRoom gossips how short of space the disk is, until ctx ends.
func (l *life) watchRoom(ctx context.Context) {
	l.disk.WatchRoom(ctx, func(room ident.Room) {
		l.disk.NoteUnsaved(l.host.Uncommitted())
		if l.directory.Table() != nil {
			l.members.SetRoom(room)
		}
	})
}

func (l *life) roomFor(id ident.Shard) host.Room {
	room := host.Room{Level: l.levelOf(id), Replicas: 1, Disk: l.disk}
	if s := l.directory.Table().Shard(id); s != nil {
		room.Replicas = len(s.Replicas)
	}
	return room
}

// roomToLoad says why a shard's disks cannot take some rows of a backup now. They
// may use most of the reserve, since the cluster that was backed up may have done so too.
func (l *life) roomToLoad(id ident.Shard, cargo api.Cargo) error {
	room, bytes := l.roomFor(id), len(cargo.Rows)
	hosts := room.Replicas // that may write to one disk at once
	if cargo.Alone {
		hosts = 1
	}
	if bytes == 0 || room.Level < ident.RoomGone && !l.disk.AlmostFull() && l.disk.Spend(room.Level, hosts, bytes, false) {
		return nil
	}
	return l.noRoomToLoad()
}

func (l *life) noRoomToLoad() error {
	return api.Errorf(api.CodeOverloaded, "the disks of node %s or its peers have no room for more of the backup now; if this lasts, enlarge them and run the restore again", l.cfg.Name)
}

// levelOf is how short of space a shard is.
func (l *life) levelOf(id ident.Shard) ident.Room {
	view := l.members.View()
	if !view.AnyShort() {
		return ident.RoomAmple
	}
	s := l.directory.Table().Shard(id)
	if s == nil { // it has just been split off, and has its parent's replicas
		return view.RoomAmong([]ident.Node{l.self.ID})
	}
	return view.RoomAmong(s.Replicas)
}
