package membership

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestRoomOfAReplicaThatIsBehindSparesNoOther(t *testing.T) {
	ample, gone := Member{}, Member{Room: ident.RoomGone}
	behind := func(m Member) Member {
		m.Behind = true
		return m
	}
	for name, c := range map[string]struct {
		alive []Member
		want  ident.Room
	}{
		"one is full":                          {[]Member{ample, ample, gone}, ident.RoomAmple},
		"the full one is behind":               {[]Member{ample, ample, behind(gone)}, ident.RoomAmple},
		"all are behind":                       {[]Member{behind(ample), behind(ample), behind(gone)}, ident.RoomAmple},
		"another is behind":                    {[]Member{ample, behind(ample), gone}, ident.RoomGone},
		"another is down":                      {[]Member{ample, gone}, ident.RoomGone},
		"another is down, the full one behind": {[]Member{ample, behind(gone)}, ident.RoomGone},
	} {
		for i := range c.alive {
			c.alive[i].ID = ident.Node(i + 1)
		}
		if got := newView(c.alive).RoomAmong([]ident.Node{1, 2, 3}); got != c.want {
			t.Errorf("%s: the room is %v, not %v", name, got, c.want)
		}
	}
}
