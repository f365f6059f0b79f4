package membership

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/hashicorp/memberlist"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership/membershippb"
)

// gossipName is what memberlist calls one life of a node: its disk's identity
// and the time when the process started.
//
// With the identity alone, a node that restarted at a new address would be
// ignored as an impostor until its last life had been declared dead. This way
// the new life is simply a new member, and the old one dies unnoticed. The time
// only breaks the tie while both are listed, so a wrong clock costs seconds.
type gossipName struct {
	id   ident.Node
	born int64 // Unix milliseconds
}

func (n gossipName) String() string {
	return n.id.String() + "." + strconv.FormatInt(n.born, 36)
}

func parseGossipName(s string) (gossipName, error) {
	before, after, _ := strings.Cut(s, ".")
	id, idErr := strconv.ParseUint(before, 16, 64)
	born, bornErr := strconv.ParseInt(after, 36, 64)
	name := gossipName{ident.Node(id), born}
	if idErr != nil || bornErr != nil || id == 0 || name.String() != s {
		return gossipName{}, fmt.Errorf("%.40q is not the gossip name of a Keelhaul node", s)
	}
	return name, nil
}

// profile is all that a node gossips about itself.
type profile struct {
	Member
	starting bool // it has not yet been willing in this life
	left     bool
	moves    moves
}

// flags lists the profile's bits, from the lowest. The order is part of the wire's format.
func (p *profile) flags() []*bool {
	return []*bool{&p.Willing, &p.left, &p.starting, &p.Behind, &p.SetAside, &p.Reliant}
}

const roomBits = 2

// pack gives the flags, above them the room, and above that the number of stalled shards.
func (p *profile) pack() uint32 {
	bits := p.Stalled<<roomBits | uint32(p.Room)
	for _, flag := range slices.Backward(p.flags()) {
		if bits <<= 1; *flag {
			bits |= 1
		}
	}
	return bits
}

func (p *profile) unpack(bits uint32) {
	for _, flag := range p.flags() {
		*flag, bits = bits&1 != 0, bits>>1
	}
	p.Stalled, p.Room = bits>>roomBits, ident.Room(bits%(1<<roomBits))
}

func (p profile) encode() []byte {
	return codec.Encode(&membershippb.Profile{
		Name: p.Name, Addr: p.Addr, Url: p.URL, Machine: p.Machine, Zone: p.Zone,
		Cluster: uint64(p.Cluster), History: uint64(p.History), Version: p.Version,
		Condition: p.pack(), Moves: p.moves.encode(), VotelessExact: []byte(p.Voteless.form),
	})
}

// checkSize makes sure that the profile will fit whatever is later set in it.
// memberlist panics at one that does not.
func (p profile) checkSize() error {
	p.Cluster, p.History, p.Stalled, p.Room = 1, 1, ident.Slices+1, ident.RoomGone // the room is above all flags
	if len(p.Voteless.form) < digestSize {
		p.Voteless = p.Voteless.digest()
	}
	if excess := len(p.encode()) - memberlist.MetaMaxSize; excess > 0 {
		return fmt.Errorf("the node's name, addresses, machine and zone are together %d bytes too long to gossip: shorten them", excess)
	}
	return nil
}

// decodeProfile reads what memberlist knows of a node.
func decodeProfile(n *memberlist.Node) (gossipName, profile, error) {
	name, err := parseGossipName(n.Name)
	if err != nil {
		return gossipName{}, profile{}, err
	}
	var pb membershippb.Profile
	if err := pb.UnmarshalVT(n.Meta); err != nil {
		return gossipName{}, profile{}, fmt.Errorf("the profile of node %v: %w", name.id, err)
	}
	if _, _, err := splitAddr(pb.Addr); err != nil {
		return gossipName{}, profile{}, fmt.Errorf("the address of node %v: %w", name.id, err)
	}
	p := profile{moves: decodeMoves(pb.Moves), Member: Member{
		ID: name.id, Name: pb.Name, Addr: pb.Addr, URL: pb.Url, Machine: pb.Machine, Zone: pb.Zone,
		Cluster: ident.Cluster(pb.Cluster), History: ident.History(pb.History), Version: pb.Version,
		Voteless: Shards{string(pb.VotelessExact)},
	}}
	p.unpack(pb.Condition)
	return name, p, nil
}

// present reports whether the node belongs in the view of a member of that cluster.
func (p profile) present(c ident.Cluster) bool { return !p.left && !foreign(c, p.Cluster) }

// foreign reports whether a and b are different clusters. A node that has none
// yet is at home anywhere.
func foreign(a, b ident.Cluster) bool { return a != 0 && b != 0 && a != b }

// moves are a disk's latest, oldest first, and then zeros. An array keeps profiles comparable.
type moves [6]ident.Move

func (ms moves) encode() (list []*membershippb.Move) {
	for _, m := range ms {
		if m.From != 0 {
			list = append(list, &membershippb.Move{From: uint32(m.From), Syncs: m.Syncs})
		}
	}
	return list
}

func decodeMoves(list []*membershippb.Move) (ms moves) {
	for i, m := range list[max(0, len(list)-len(ms)):] {
		ms[i] = ident.Move{From: ident.Place(m.From), Syncs: m.Syncs}
	}
	return ms
}

// setMoves takes as many of the latest as fit.
func (p *profile) setMoves(list []ident.Move) {
	for list = list[max(0, len(list)-len(p.moves)):]; ; list = list[1:] {
		p.moves = moves{}
		if copy(p.moves[:], list) == 0 || p.checkSize() == nil {
			return
		}
	}
}

// setVoteless takes the set as it is if that fits, and otherwise its digest.
func (p *profile) setVoteless(shards Shards) {
	if p.Voteless = shards; len(shards.form) > digestSize && p.checkSize() != nil {
		p.Voteless = shards.digest()
	}
}
