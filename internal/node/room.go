package node

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
)

// watchRoom gossips how short of space the disk is, until ctx ends.
func (l *life) watchRoom(ctx context.Context) {
	l.disk.WatchRoom(ctx, func(room ident.Room) {
		if l.directory.Table() != nil {
			l.members.SetRoom(room)
		}
	})
}

func (l *life) roomFor(id ident.Shard) host.Room {
	return host.Room{Level: l.levelOf(id), Disk: l.disk}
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
