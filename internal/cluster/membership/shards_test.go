package membership

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/hashicorp/memberlist"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// gossipVoteless has a node with a name of that length tell of so many waiting replicas. It returns
// how many other shards a reader takes to wait, and fails the test if it misses one that does.
func gossipVoteless(t *testing.T, seed uint64, name, shards, waiting int) (extra int) {
	t.Helper()
	var ids []ident.Shard
	waits := make([]bool, shards+1)
	for _, id := range rand.New(rand.NewPCG(seed, 0)).Perm(shards + 1)[:waiting] {
		ids, waits[id] = append(ids, ident.Shard(id)), true
	}
	p := profile{Member: Member{ID: 1, Name: strings.Repeat("n", name), Addr: "10.0.0.1:7000", Willing: true}}
	p.setVoteless(ShardsOf(append(ids, ids...)...))
	p.Cluster, p.Behind, p.Stalled, p.Room = 1, true, ident.Slices, ident.RoomGone
	if size := len(p.encode()); size > memberlist.MetaMaxSize {
		t.Fatalf("the profile has %d bytes", size)
	}
	_, read, err := decodeProfile(&memberlist.Node{Name: gossipName{id: 1}.String(), Meta: p.encode()})
	if err != nil || read != p { // or the node would gossip it again for ever
		t.Fatalf("%+v is read as %+v: %v", p, read, err)
	}
	view := newView([]Member{read.Member})
	for id, waits := range waits {
		shard := ident.Shard(id)
		if waits && (view.Votes(1, shard) || read.Voteless.folded&(1<<(id%64)) == 0) { // version 4 reads only the latter
			t.Fatalf("the replica of shard %d waits, and counts as a vote", id)
		} else if !waits && !view.Votes(1, shard) {
			extra++
		}
	}
	return extra
}

func TestWaitingReplicasAreToldExactly(t *testing.T) {
	for seed, c := range [][2]int{{200, 0}, {200, 1}, {200, 30}, {200, 201}, {2048, 1000}, {ident.Slices, 150}} {
		if extra := gossipVoteless(t, uint64(seed), 190, c[0], c[1]); extra > 0 {
			t.Errorf("of %d shards %d wait, and %d more are counted", c[0], c[1], extra)
		}
	}
}

func TestWaitingReplicasAlwaysFitAndNeverVote(t *testing.T) {
	for name := 1; name <= 460; name++ {
		gossipVoteless(t, uint64(name), name, 1024, 1+name%7*50)
	}
	gossipVoteless(t, 0, 1, ident.Slices, ident.Slices/2)
}

func TestASetThatCannotBeReadGoesByIts64Bits(t *testing.T) {
	for _, exact := range []string{"", "\x01", "\x02\x80", "\x03\x00"} {
		if s := (Shards{1 << 1, exact}); !s.has(65) || s.has(2) {
			t.Errorf("with %q it has shard 65: %v, and shard 2: %v", exact, s.has(65), s.has(2))
		}
	}
}
