package directory

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/recovery"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// The transport and the lease keep nodes of different histories apart, so that neither can replicate to the other,
// remove it, or convict its disk. What is left to them is a greeting, in which each says its [recovery.Meetings].

const (
	// lookout leaves gossip a few rounds in which to reach the seeds.
	lookout = 1500 * time.Millisecond
	// greetingGap paces the greetings, since gossip may change all the time.
	greetingGap = askInterval / 20
)

// The id has a row of its own, so that a disk whose table is damaged still shows it.
var historyKey, metKey = []byte{disk.KindHistory, 'h'}, []byte{disk.KindHistory, 'm'}

// A greeter keeps this node's [recovery.Meetings] on its disk, and withholds the lease unless they let it serve.
type greeter struct {
	d *Directory
	// saved changes only under Directory.adopting, after its sync.
	saved      atomic.Pointer[recovery.Meetings]
	lookingOut atomic.Bool
	wake       chan struct{}

	mu  sync.Mutex
	due map[ident.History]ident.Node // a node to greet, for each history
	// seatless are the histories whose tables this node has seen, and does not go over to.
	seatless map[ident.History]bool
}

func newGreeter(d *Directory, t *placement.Table) (*greeter, error) {
	g := &greeter{d: d, wake: make(chan struct{}, 1), due: map[ident.History]ident.Node{}, seatless: map[ident.History]bool{}}
	var saved pb.Greeting
	if err := readRow(d.Disk.DB, metKey, saved.UnmarshalVT); err != nil && !errors.Is(err, disk.ErrNotFound) {
		return nil, err
	}
	m := decodeMeetings(&saved)
	if t != nil {
		m = m.Enter(recovery.HistoryOf(t))
		// One that is a quorum by itself would otherwise serve before it had heard of anybody.
		g.lookingOut.Store(len(m.Own.Ancestors) > 0 && t.Quorum(func(n ident.Node) bool { return n == d.Self.ID }))
	}
	g.saved.Store(&m)
	return g, nil
}

func readRow(r disk.Reader, key []byte, decode func([]byte) error) error {
	row, closer, err := r.Get(key)
	if err != nil {
		return err
	}
	defer closer.Close()
	if err := decode(row); err != nil {
		return fmt.Errorf("%w: row %x: %w", disk.ErrCorrupt, key, err)
	}
	return nil
}

// savedHistory is zero if the store is from before there were ids, or the row cannot be read.
func savedHistory(r disk.Reader) (id ident.History) {
	_ = readRow(r, historyKey, func(row []byte) error {
		if len(row) == 8 {
			id = ident.History(binary.BigEndian.Uint64(row))
		}
		return nil
	})
	return id
}

// History is zero until the node has a table that has an id.
func (d *Directory) History() ident.History { return d.greeter.meetings().Own.ID }

func (g *greeter) meetings() recovery.Meetings { return *g.saved.Load() }

func (g *greeter) met() []string {
	return mapped(g.meetings().Met, func(h recovery.History) string { return h.ID.String() })
}

func (g *greeter) write(b *disk.Batch, m recovery.Meetings) {
	b.Set(historyKey, binary.BigEndian.AppendUint64(nil, uint64(m.Own.ID)))
	b.Set(metKey, codec.Encode(encodeMeetings(recovery.Meetings{Met: m.Met})))
}

// obey acts on meetings that are on the disk. It runs under Directory.adopting, or before anything else does.
func (g *greeter) obey(m recovery.Meetings) {
	before := g.saved.Swap(&m)
	g.d.members.SetHistory(m.Own.ID)
	g.d.members.WithholdLease(!m.Serves() || g.lookingOut.Load())
	if len(m.Met) > len(before.Met) {
		g.d.Env.Log.Error(g.halted())
	}
}

// halted says why the node does not serve. It is empty if no meeting keeps it from that.
func (g *greeter) halted() string {
	m := g.meetings()
	if m.Serves() {
		return ""
	}
	var others []string
	for _, peer := range g.d.members.View().Members() {
		if m.HasMet(peer.History) && len(others) < maxListed {
			others = append(others, peer.Name+" at "+peer.Addr)
		}
	}
	where := ""
	if len(others) > 0 {
		where = " on " + strings.Join(others, ", ")
	}
	if !slices.ContainsFunc(m.Met, func(h recovery.History) bool { return !h.Knows(m.Own.ID) }) {
		return fmt.Sprintf("this node was removed from the cluster by a forced recovery%s, which gave up its history, %v. Its data folder is as it was, and may have turns that the cluster lacks. "+
			"To add the node again, start it with an empty folder. If that recovery is the one to be given up, run `keelhaul recover` against this node", where, m.Own.ID)
	}
	return fmt.Sprintf("the cluster has two histories: this node's, %v, has met that of another forced recovery%s, and neither has given up the other, so neither serves. "+
		"Start the nodes of the side that is to go on, and run `keelhaul recover` against one of them. Keep the other side's data folders, which may have turns that this lacks", m.Own.ID, where)
}

// Sighted notes what gossip says of a peer: its history, and whether it withholds its lease. It never blocks.
func (d *Directory) Sighted(peer ident.Node, history ident.History, halted bool) {
	g := d.greeter
	m := g.meetings()
	isNews := !m.Own.Knows(history) || history == m.Own.ID && halted && m.Serves()
	if !isNews || d.Table() == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.seatless[history] {
		g.due[history] = peer
		wake.Up(g.wake)
	}
}

// seesOtherHistory reports whether some living node is of another history than that.
func (d *Directory) seesOtherHistory(id ident.History) bool {
	return slices.ContainsFunc(d.members.View().Members(), func(m membership.Member) bool { return id.Differs(m.History) })
}

// run greets one node of each history that is news.
func (g *greeter) run() {
	d := g.d
	if g.lookingOut.Load() {
		d.running.Go(g.endLookout)
	}
	for {
		changed := d.members.Changed()
		// Beats pass only between nodes that have each other in their rosters.
		strangers := slices.DeleteFunc(d.members.View().Members(), func(m membership.Member) bool { return g.meetings().Own.Knows(m.History) })
		d.Env.Rand.Shuffle(len(strangers), func(i, j int) { strangers[i], strangers[j] = strangers[j], strangers[i] })
		for _, m := range strangers {
			d.Sighted(m.ID, m.History, false)
		}
		g.mu.Lock()
		due := slices.Sorted(maps.Values(g.due))
		clear(g.due)
		g.mu.Unlock()
		g.greetAll(d.ctx, due)
		if !pause(d.ctx, greetingGap, nil, nil) || !pause(d.ctx, d.Env.Pulse.Until(askInterval), changed, g.wake) {
			return
		}
	}
}

func (g *greeter) endLookout() {
	if d := g.d; pause(d.ctx, lookout, nil, nil) {
		_ = d.exclusively(d.ctx, func() error { // which fails only as the node stops
			g.lookingOut.Store(false)
			g.obey(g.meetings())
			return nil
		})
	}
}

// greetAll returns once each node that answers has acted on the greeting, and this one on the answers.
func (g *greeter) greetAll(ctx context.Context, nodes []ident.Node) []outcome {
	outcomes := g.d.callAll(ctx, nodes, &pb.Request{Kind: &pb.Request_Greet{Greet: encodeMeetings(g.meetings())}})
	for i := range outcomes {
		if o := &outcomes[i]; o.err == nil {
			o.err = g.meet(ctx, nodes[i], decodeMeetings(o.answer.Greeting))
		}
	}
	return outcomes
}

// answer serves a greeting.
func (g *greeter) answer(ctx context.Context, from ident.Node, greeting *pb.Greeting) (*pb.Greeting, error) {
	err := g.meet(ctx, from, decodeMeetings(greeting))
	return encodeMeetings(g.meetings()), err
}

// meet goes over to the peer's history if it may, and otherwise saves the meeting.
func (g *greeter) meet(ctx context.Context, from ident.Node, peer recovery.Meetings) error {
	d := g.d
	if d.Table() == nil {
		return nil
	}
	seen := !g.mayGoOver(peer.Own)
	if !seen {
		// If this fails the node stops, and tries again when it next hears of that history.
		t, err := d.fetch(ctx, from, nil)
		if err == nil {
			err = d.adopt(ctx, t)
		}
		seen = errors.Is(err, errOtherHistory) && t.History == peer.Own.ID
	}
	return d.exclusively(ctx, func() error {
		before := g.meetings()
		after := before.Meet(peer)
		if len(after.Met) > len(before.Met) {
			b := d.Disk.DB.NewBatch()
			defer b.Close()
			g.write(b, after)
			if err := d.Disk.Sync(b); err != nil {
				return err
			}
			g.obey(after)
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		g.seatless[peer.Own.ID] = seen && after.HasMet(peer.Own.ID)
		return nil
	})
}

func (g *greeter) mayGoOver(to recovery.History) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	own := g.meetings().Own
	return !own.Knows(to.ID) && to.Continues(own.ID) && !g.seatless[to.ID]
}

func encodeHistories(ids []ident.History) []uint64 {
	return mapped(ids, func(id ident.History) uint64 { return uint64(id) })
}

func decodeHistories(ids []uint64) []ident.History {
	return mapped(ids, func(id uint64) ident.History { return ident.History(id) })
}

func encodeMeetings(m recovery.Meetings) *pb.Greeting {
	encode := func(h recovery.History) *pb.History {
		return &pb.History{Id: uint64(h.ID), Ancestors: encodeHistories(h.Ancestors), Rivals: encodeHistories(h.Rivals), TokenFloor: uint64(h.TokenFloor)}
	}
	return &pb.Greeting{Own: encode(m.Own), Met: mapped(m.Met, encode)}
}

func decodeMeetings(g *pb.Greeting) recovery.Meetings {
	decode := func(h *pb.History) recovery.History {
		return recovery.History{
			ID: ident.History(h.GetId()), Ancestors: decodeHistories(h.GetAncestors()), Rivals: decodeHistories(h.GetRivals()),
			TokenFloor: ident.Token(h.GetTokenFloor()),
		}
	}
	return recovery.Meetings{Own: decode(g.GetOwn()), Met: mapped(g.GetMet(), decode)}
}
