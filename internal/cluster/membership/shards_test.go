package membership

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// drawWaiting draws so many of the shards from 0 up to the last.
func drawWaiting(seed uint64, last, waiting int) (set Shards, waits []bool) {
	var ids []ident.Shard
	waits = make([]bool, last+1)
	for _, id := range rand.New(rand.NewPCG(seed, 0)).Perm(last + 1)[:waiting] {
		ids, waits[id] = append(ids, ident.Shard(id)), true
	}
	return ShardsOf(append(ids, ids...)...), waits
}

// miscounted is how many replicas of a node a view wrongly takes to vote, and to wait.
func miscounted(v *View, id ident.Node, waits []bool) (voting, waiting int) {
	for shard, waits := range waits {
		if votes := v.Votes(id, ident.Shard(shard)); waits && votes {
			voting++
		} else if !waits && !votes {
			waiting++
		}
	}
	return voting, waiting
}

func (g group) knowExactly(id ident.Node, waits []bool) func() bool {
	return func() bool {
		return g.every(func(n *node) bool {
			voting, waiting := miscounted(n.View(), id, waits)
			return voting+waiting == 0
		})
	}
}

func TestWaitingReplicasAreToldExactly(t *testing.T) {
	for _, name := range []int{20, 200, 410} {
		settled(t, 3, func(c *cluster) {
			teller := c.nodes[0]
			teller.SetWilling(true)
			for seed, of := range [][2]int{
				{200, 0}, {200, 1}, {200, 30}, {200, 201}, {2048, 1000}, {ident.Slices, 150}, {8192, 1000}, {ident.Slices, ident.Slices / 2}, {200, 0},
			} {
				set, waits := drawWaiting(uint64(seed), of[0], of[1])
				teller.SetVoteless(set)
				c.within(time.Second, "every node knows the set", c.nodes.knowExactly(teller.id, waits))
			}
		}, func(cfg *Config) { cfg.Self.Name += strings.Repeat("n", name-len(cfg.Self.Name)) })
	}
}

func TestALargeSetGetsRoundACutLink(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		teller := c.nodes[0]
		teller.SetWilling(true)
		c.net.Cut(c.nodes[:1].ips(), c.nodes[1:2].ips())
		set, waits := drawWaiting(1, 8192, 1000)
		teller.SetVoteless(set)
		c.within(30*time.Second, "every node knows the set", c.nodes.knowExactly(teller.id, waits))
	})
}

func TestVotesStayAsTheyWereOnlyWhileASetIsOnItsWay(t *testing.T) {
	before, waited := drawWaiting(1, 8192, 1000)
	after, _ := drawWaiting(1, 8192, 900)
	sets, view := largeSets{}, newView([]Member{{ID: 1, Willing: true, Voteless: before}})
	for _, since := range []time.Duration{0, leaseTerm / 2, leaseTerm} {
		members := []Member{{ID: 1, Willing: true, Voteless: after.digest()}}
		sets.fill(members, view, instant(1).add(since))
		view = newView(members)
		if voting, waiting := miscounted(view, 1, waited); voting > 0 || (waiting > 0) != (since == leaseTerm) {
			t.Errorf("after %v, %d more replicas vote and %d more wait", since, voting, waiting)
		}
	}
}

func TestWaitingReplicasAlwaysFitAndNeverVote(t *testing.T) {
	gossip := func(name, last, waiting int) {
		set, waits := drawWaiting(uint64(name), last, waiting)
		p := profile{Member: Member{ID: 1, Name: strings.Repeat("n", name), Addr: "10.0.0.1:7000", Willing: true}}
		p.setVoteless(set)
		p.Cluster, p.Behind, p.Stalled, p.Room = 1, true, ident.Slices, ident.RoomGone
		if size := len(p.encode()); size > memberlist.MetaMaxSize {
			t.Fatalf("the profile has %d bytes", size)
		}
		_, read, err := decodeProfile(&memberlist.Node{Name: gossipName{id: 1}.String(), Meta: p.encode()})
		if err != nil || read != p { // or the node would gossip it again for ever
			t.Fatalf("%+v is read as %+v: %v", p, read, err)
		}
		if voting, _ := miscounted(newView([]Member{read.Member}), 1, waits); voting > 0 {
			t.Fatalf("%d replicas wait, and count as votes", voting)
		}
	}
	for name := 1; name <= 460; name++ {
		gossip(name, 1024, 1+name%7*50)
	}
	gossip(1, ident.Slices, ident.Slices/2)
}

// Nodes of earlier releases ran with names of this length.
func TestTheLongestProfileFits(t *testing.T) {
	text := strings.Repeat("x", 147)
	p := profile{Member: Member{Name: "node1", Addr: "[2001:db8::1]:7000", URL: text, Machine: text, Zone: text, Version: 5}}
	if err := p.checkSize(); err != nil {
		t.Error(err)
	}
}

func TestASetThatCannotBeReadHasEveryShard(t *testing.T) {
	for _, form := range []string{"\x01", "\x02\x80", "\x03\x00", "\x04\x00", ShardsOf(1).digest().form} {
		if s := (Shards{form}); !s.has(65) || !s.has(2) {
			t.Errorf("with %q it has shard 65: %v, and shard 2: %v", form, s.has(65), s.has(2))
		}
	}
}
