package membership

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/hashicorp/memberlist"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Whatever a peer sends as its set, a reader does not fail, and counts no vote by a form that it does not know.
func TestAnyBytesAreReadAsASet(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		exact := []byte{byte(r.IntN(4))}
		for range r.IntN(40) {
			exact = append(exact, []byte{0, 1, 0x7f, 0x80, 0xff, 0xff, 0xff, byte(r.Uint32())}[r.IntN(8)])
		}
		s := Shards{string(exact)}
		for _, shard := range []ident.Shard{0, 1, 63, 64, ident.Shard(r.IntN(400)), ident.Slices, ^ident.Shard(0)} {
			if !s.has(shard) && exact[0] != formBits && exact[0] != formGaps {
				t.Fatalf("%x lacks shard %d", exact, shard)
			}
		}
	}
}

// The moves are fitted in at the start and the set later. Every other field then grows to its largest.
func TestAProfileFitsWithItsMovesAndAnySet(t *testing.T) {
	history := make([]ident.Move, len(moves{}))
	for i := range history {
		history[i] = ident.Move{From: 1, Syncs: 1 << 40}
	}
	for long := range 148 {
		text := strings.Repeat("x", long)
		start := profile{Member: Member{Name: "n", Addr: "[2001:db8::1]:7000", URL: text, Machine: text, Zone: text, Version: 5, SetAside: long%2 == 0}}
		if err := start.checkSize(); err != nil {
			t.Fatal(err)
		}
		start.setMoves(history)
		for last := ident.Shard(0); last < 8*memberlist.MetaMaxSize; last += 8 {
			p := start
			p.setVoteless(Shards{"\x01" + strings.Repeat("\x01", 1+int(last/8))})
			p.Cluster, p.Stalled, p.Room = ^ident.Cluster(0), ident.Slices+1, ident.RoomGone
			p.History = ^ident.History(0)
			p.Willing, p.Behind, p.starting, p.left = true, true, true, true
			if size := len(p.encode()); size > memberlist.MetaMaxSize || !p.Voteless.has(0) {
				t.Fatalf("with names of %d bytes and shards up to %d, the profile has %d bytes and the set %q", long, last, size, p.Voteless.form)
			}
		}
	}
}
