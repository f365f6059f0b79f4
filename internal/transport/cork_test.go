package transport

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memnet"
)

func TestCorkedPostsWaitForAFlushOrAnotherPost(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, b *testNode) {
		// Node 1 posts on its own connection, and node 2 on that same one.
		for _, way := range [][2]*testNode{{a, b}, {b, a}} {
			converse(t, a, b)
			from, to := way[0], way[1]
			want := func(posts string) {
				t.Helper()
				time.Sleep(10 * time.Millisecond)
				got := ""
				for len(to.posts) > 0 {
					got += string(<-to.posts)
				}
				if got != posts {
					t.Fatalf("%s got %q, want %q", to.ip, got, posts)
				}
			}
			cork := from.NewCork()
			cork.Post(to.cfg.Self, KindRaft, []byte("1"))
			cork.Post(to.cfg.Self, KindRaft, []byte("2"))
			want("")
			cork.Flush()
			want("12")

			cork.Post(to.cfg.Self, KindRaft, []byte("3"))
			from.Post(to.cfg.Self, KindRaft, []byte("4"))
			want("34")
			cork.Flush()
			want("")
		}
	})
}
