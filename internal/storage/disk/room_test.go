package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestRoomIsJudgedByBytes(t *testing.T) {
	const mib, gib = 1 << 20, 1 << 30
	for _, c := range []struct {
		free, size, buffer uint64
		was, want          ident.Room
	}{
		{5 * gib, 4000 * gib, 256 * mib, ident.RoomGone, ident.RoomAmple},
		{3 * gib, 4000 * gib, 256 * mib, ident.RoomAmple, ident.RoomLow},
		{520 * mib, 100 * gib, 21 * mib, ident.RoomAmple, ident.RoomAmple},
		{520 * mib, 100 * gib, 21 * mib, ident.RoomLow, ident.RoomLow},
		{250 * mib, 100 * gib, 21 * mib, ident.RoomAmple, ident.RoomSpent},
		{0, 100 * gib, 21 * mib, ident.RoomAmple, ident.RoomGone},
		{100 * mib, 256 * mib, 21 * mib, ident.RoomAmple, ident.RoomAmple},
		{0, 0, 21 * mib, ident.RoomAmple, ident.RoomAmple}, // a file system that gives no figures
	} {
		if got := roomOf(vfs.DiskUsage{AvailBytes: c.free, TotalBytes: c.size}, c.buffer, c.was); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
