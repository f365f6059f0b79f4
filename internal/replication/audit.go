package replication

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// checkBytes is how many bytes of rows one check covers.
const checkBytes = 4 << 20

// audit is a replica's part in comparing its rows with the others'.
//
// Pebble's checksums find bits that rot. This finds replicas that applied the
// same log and hold different rows. A Check entry makes each replica hash the
// same few megabytes as of that entry and tell the rest. Successive checks walk
// through the shard, so their cost does not grow with it.
type audit struct {
	cursor  []byte // where the next check starts
	checked uint64 // the index that sums are about
	sums    map[ident.Node]uint64
}

// restingPace is how many times longer a node at rest waits between checks. Its rows
// hardly change, and checks would be half of all that it does.
const restingPace = 6

// SetResting says whether the node has next to nothing to do.
func (s *Store) SetResting(resting bool) { s.resting.Store(resting) }

// checkLoop proposes a check to each shard that this node leads, in turn.
func (s *Store) checkLoop() {
	for turn := 0; ; turn++ {
		for waits := 0; waits == 0 || waits < restingPace && s.resting.Load(); waits++ {
			if !wake.After(s.ctx, s.Env.Jitter(s.CheckEvery)+s.CheckEvery/4) {
				return
			}
		}
		var checks []func()
		for _, g := range s.groups.all() {
			g.do(func() {
				if l, from := g.lead, g.cursor; l != nil && len(g.desc.Replicas) > 1 {
					checks = append(checks, func() {
						l.propose(&pb.Command{Kind: &pb.Command_Check{Check: &pb.Check{From: from}}}, func(any, error) {})
					})
				}
			})
		}
		if len(checks) > 0 {
			checks[turn%len(checks)]()
		}
	}
}

// startCheck hashes in the background, from a view taken now. A node that is
// busy with other checks sits this one out.
func (g *group) startCheck(index uint64, from []byte) {
	s, d, meta := g.store, g.desc, g.applied.Meta
	select {
	case s.checking <- struct{}{}:
	default:
		return
	}
	spans := g.machine.Spans(d)
	view := s.Disk.DB.NewSnapshot(spans...)
	s.tasks.Go(func() {
		defer s.checking.give()
		defer view.Close()
		sum, next, err := checksum(view, spans, from, meta, &admission.Slicer{Queue: s.Queue})
		if s.fatal(err) != nil {
			return
		}
		report := &pb.Checksum{Shard: uint32(d.Shard), Epoch: d.Epoch, Index: index, Sum: sum}
		for _, r := range d.Replicas {
			if r.Node != s.self {
				s.Transport.Post(r.Node, transport.KindChecksum, codec.Encode(report))
			}
		}
		g.do(func() {
			g.cursor = next
			g.compare(s.self, report)
		})
	})
}

// checksum hashes meta and the rows from a key on, and says where it stopped.
func checksum(r disk.Reader, spans []Span, from, meta []byte, slicer *admission.Slicer) (sum uint64, next []byte, err error) {
	hash, size := xxhash.New(), 0
	add := func(b []byte) {
		var length [4]byte
		binary.BigEndian.PutUint32(length[:], uint32(len(b)))
		_, _ = hash.Write(length[:])
		_, _ = hash.Write(b)
		size += len(b)
	}
	add(meta)
	err = scan(r, spans, from, func(key, value []byte) bool {
		if size >= checkBytes {
			next = bytes.Clone(key)
			return false
		}
		slicer.Step()
		add(key)
		add(value)
		return true
	})
	return hash.Sum64(), next, err
}

func (s *Store) receiveChecksum(from ident.Node, payload []byte) {
	var report pb.Checksum
	if report.UnmarshalVT(payload) != nil {
		return
	}
	if g := s.groups.get(ident.Shard(report.Shard)); g != nil && g.epoch == report.Epoch {
		g.do(func() { g.compare(from, &report) })
	}
}

// compare files a replica's checksum. Any difference is loud, and a replica that
// a quorum contradicts takes its node out, to be rebuilt from the others.
func (g *group) compare(from ident.Node, report *pb.Checksum) {
	s := g.store
	if _, member := g.desc.on(from); !member || report.Index < g.checked {
		return
	}
	if report.Index > g.checked || g.sums == nil {
		g.checked, g.sums = report.Index, map[ident.Node]uint64{}
	}
	g.sums[from] = report.Sum
	own, ok := g.sums[s.self]
	if !ok {
		return
	}
	against := map[uint64]int{}
	for node, sum := range g.sums {
		news := node != s.self && (node == from || from == s.self)
		if news {
			s.metrics.checks.Inc()
		}
		if sum == own {
			continue
		}
		if news {
			s.metrics.divergences.Inc()
			g.log.Error("replicas have diverged: the same log gave different rows", "other", node, "index", g.checked)
		}
		if against[sum]++; against[sum] >= g.desc.quorum() {
			g.fail(fmt.Errorf("%w: its rows differ from those of a majority of its replicas at entry %d", disk.ErrCorrupt, g.checked))
			return
		}
	}
}
