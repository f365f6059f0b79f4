package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A connection opens with a hello from each end, the dialler's first. Its layout
// is frozen, so that any two releases can at least tell each other why they
// cannot talk. Numbers are big-endian.
//
//	0   "KEEL"
//	4   version: the dialler's newest; in the reply, the one to use
//	5   purpose
//	6   kind, for a stream; for posts, [tunnelled] or zero
//	7   verdict, in the reply
//	8   the sender's cluster
//	16  the sender
//	24  whom the sender means to reach
//	32  CRC32C of all that precedes
//
// and from version 2 on:
//
//	36  the sender's place
//	40  CRC32C of all that precedes
const (
	magic          = "KEEL"
	helloSize      = 44
	firstHelloSize = 36 // in version 1
	version        = WireVersion
)

// WireVersion is what this program says in its hello. Version 4 has the frames of version 3. It tells the
// programs that never write less than cluster version 12 from those before them, which a node must be able to refuse.
const WireVersion = 4

// OldestWireVersion is the earliest that a peer may speak, and only while [Config.AdmitsOldest] says so.
// Gossip has no handshake, so its packets are labelled with this one.
const OldestWireVersion = 3

type hello struct {
	version  uint8
	purpose  purpose
	kind     Kind
	verdict  verdict
	cluster  ident.Cluster
	from, to ident.Node
	place    ident.Place
}

type purpose uint8

const (
	forPosts purpose = iota + 1
	forCalls
	forStream
	// See path.go.
	forTrial
	forReversal
	forTunnel
	forRollCall
)

// verdict is the answer to a hello. All but welcome are errors.
type verdict uint8

const (
	welcome verdict = iota
	otherVersion
	otherCluster
	otherNode
	unhandled
	otherPlace
	waiting
)

func (v verdict) Error() string {
	switch v {
	case otherVersion:
		return "the two nodes have no protocol version in common; run the same release of Keelhaul on both (docs/upgrading.md)"
	case otherCluster:
		return "the two nodes belong to different clusters; check --join and --data"
	case otherNode:
		return "the node that was asked for is no longer at that address; another has taken its place"
	case otherPlace:
		return "one of the two nodes knows the other's disk at another address; this passes if it has just moved, and otherwise one runs on a copy"
	case waiting:
		return "one of the two nodes has yet to upgrade its data folder"
	case unhandled:
		return "the peer does not handle this kind of message"
	}
	return fmt.Sprintf("handshake verdict %d", uint8(v))
}

var errNotKeelhaul = errors.New("the other end does not speak Keelhaul's node-to-node protocol; clients belong on the --http port")

func (h hello) encode() []byte {
	b := append(make([]byte, 0, helloSize), magic...)
	b = append(b, h.version, byte(h.purpose), byte(h.kind), byte(h.verdict))
	b = binary.BigEndian.AppendUint64(b, uint64(h.cluster))
	b = binary.BigEndian.AppendUint64(b, uint64(h.from))
	b = binary.BigEndian.AppendUint64(b, uint64(h.to))
	if h.version > 1 {
		b = binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
		b = binary.BigEndian.AppendUint32(b, uint32(h.place))
	}
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

func readHello(r io.Reader) (hello, error) {
	var b [helloSize]byte
	// Judge the first bytes at once: a stranger may never send more.
	n, err := io.ReadAtLeast(r, b[:firstHelloSize], len(magic))
	if err != nil {
		return hello{}, err
	}
	if string(b[:len(magic)]) != magic {
		return hello{}, errNotKeelhaul
	}
	readTo := func(end int) error {
		if _, err := io.ReadFull(r, b[n:end]); err != nil {
			return err
		}
		if n = end; binary.BigEndian.Uint32(b[n-4:]) != crc32.Checksum(b[:n-4], castagnoli) {
			return fmt.Errorf("%w: the handshake fails its checksum", errProtocol)
		}
		return nil
	}
	if err = readTo(firstHelloSize); err == nil && b[4] > 1 {
		err = readTo(helloSize)
	}
	if err != nil {
		return hello{}, err
	}
	return hello{
		version: b[4], purpose: purpose(b[5]), kind: Kind(b[6]), verdict: verdict(b[7]),
		cluster: ident.Cluster(binary.BigEndian.Uint64(b[8:])),
		from:    ident.Node(binary.BigEndian.Uint64(b[16:])),
		to:      ident.Node(binary.BigEndian.Uint64(b[24:])),
		place:   ident.Place(binary.BigEndian.Uint32(b[36:])),
	}, nil
}

// greet is the dialler's half of the handshake.
func (t *Transport) greet(c io.ReadWriter, to ident.Node, p purpose, k Kind) (hello, error) {
	h := hello{version: version, purpose: p, kind: k, cluster: t.cfg.Cluster(), from: t.cfg.Self, to: to, place: t.place()}
	if _, err := c.Write(h.encode()); err != nil {
		return hello{}, err
	}
	reply, err := readHello(c)
	switch {
	case err != nil:
		return hello{}, err
	case reply.verdict != welcome:
		return reply, reply.verdict
	case reply.version > version || t.outdated(reply):
		return reply, otherVersion
	case reply.from != to:
		return reply, otherNode
	case t.misplaced(reply):
		return reply, otherPlace
	}
	return reply, nil
}

// admit is the listener's half of the handshake.
func (t *Transport) admit(c io.ReadWriter) (hello, error) {
	h, err := readHello(c)
	if err != nil {
		return h, err
	}
	reply := hello{version: version, verdict: t.judge(h), cluster: t.cfg.Cluster(), from: t.cfg.Self, to: h.from, place: t.place()}
	if reply.verdict != otherVersion {
		reply.version = min(h.version, version)
	}
	_, err = c.Write(reply.encode())
	if t.cfg.Waiting != nil {
		t.cfg.Waiting(h.from, t.stageOf(h, h.purpose == forRollCall))
	}
	if reply.verdict != welcome {
		return h, reply.verdict
	}
	return h, err
}

func (t *Transport) judge(h hello) verdict {
	switch {
	case t.outdated(h):
		return otherVersion
	case t.foreign(h.cluster):
		return otherCluster
	case t.cfg.Waiting != nil:
		return waiting
	case h.purpose == forRollCall:
		return welcome
	case h.to != t.cfg.Self:
		return otherNode
	case t.misplaced(h):
		return otherPlace
	case h.purpose == forPosts, h.purpose == forCalls, h.purpose == forStream && t.onStream[h.kind] != nil:
		return welcome
	case h.purpose == forTrial, h.purpose == forReversal, h.purpose == forTunnel:
		return welcome
	}
	return unhandled
}

// outdated reports whether a peer's wire version is too old. It is asked for every frame,
// since a node may learn only after the handshake which version its cluster has.
func (t *Transport) outdated(h hello) bool {
	if h.version >= version {
		return false
	}
	return h.version < OldestWireVersion || t.cfg.AdmitsOldest == nil || !t.cfg.AdmitsOldest()
}

// foreign reports whether c is a cluster, and this node is in another.
func (t *Transport) foreign(c ident.Cluster) bool {
	own := t.cfg.Cluster()
	return c != 0 && own != 0 && c != own
}

// Places tells a node's process from one that runs on a copy of its disk.
type Places interface {
	// Place is where this node runs.
	Place() ident.Place
	// Accepts reports whether the process at that place counts as that node.
	Accepts(ident.Node, ident.Place) bool
	// Choices is above zero, and rises whenever Accepts may have changed. It is called for every frame.
	Choices() uint64
}

func (t *Transport) place() ident.Place {
	if t.places == nil {
		return 0
	}
	return t.places.Place()
}

func (t *Transport) misplaced(h hello) bool {
	return t.places != nil && !t.places.Accepts(h.from, h.place)
}

// displaced reports whether another process has come to count in place of the one at the other end.
// A node that was only paused still has its connections, and would vote on them beside its copy.
// Only the connection's reader calls it.
func (t *Transport) displaced(c *conn) bool {
	if t.places == nil {
		return false
	}
	checked := c.checked
	c.checked = t.places.Choices()
	return c.checked != checked && t.misplaced(c.peer)
}

// CheckPlaces has every connection ask p. It is called before [Transport.Start].
func (t *Transport) CheckPlaces(p Places) { t.places = p }
