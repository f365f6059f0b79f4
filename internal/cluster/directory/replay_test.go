package directory

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/test/memnet"
)

var badBlock = ident.Range{Start: 500, End: 700}

// A mishap has left one shard with a keeper that is behind, and a donor that has a bad block.
type mishap struct {
	*testCluster
	keeper, donor, lost *testNode
	missed              []ident.Slice // the marks in the bad block that the keeper lacks
	early               int           // how many of all the marks it has
}

// withMishap calls whileCutOff with the keeper cut off, while it still leads.
func withMishap(t *testing.T, whileCutOff func(keeper *testNode), test func(mishap)) {
	withMishapAfter(t, whileCutOff, nil, test)
}

// withMishapAfter has the keeper miss the writes of some keys first.
func withMishapAfter(t *testing.T, whileCutOff func(keeper *testNode), keys [][]byte, test func(mishap)) {
	withCluster(t, 3, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 3, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		c.mark()
		c.awaitWhole(5 * time.Second)
		i := slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.leading(0) != nil })
		m := mishap{testCluster: c, keeper: c.nodes[i], donor: c.nodes[(i+1)%3], lost: c.nodes[(i+2)%3]}
		c.net.Cut([]string{m.keeper.ip}, []string{m.donor.ip, m.lost.ip})
		whileCutOff(m.keeper)
		time.Sleep(100 * time.Millisecond)
		m.keeper.kill()
		c.net.Heal()

		for _, key := range keys {
			c.await(15*time.Second, func() error {
				l := cmp.Or(m.donor.leading(0), m.lost.leading(0))
				if l == nil {
					return errors.New("nobody leads")
				}
				_, err := l.Commit(c.Context(), key)
				return err
			})
		}
		m.early = len(c.marked)
		c.mark()
		for range 4 { // so that the log takes several pieces
			for _, n := range c.running() {
				if l := n.leading(0); l != nil {
					_, err := l.Commit(c.Context(), append(markKey(badBlock.Start), make([]byte, limits.ChunkFull)...))
					c.must(err)
				}
			}
		}
		m.missed = slices.DeleteFunc(slices.Clone(c.marked[m.early:]), func(s ident.Slice) bool { return !badBlock.Contains(s) })
		time.Sleep(time.Second)
		m.lost.kill()
		c.condemn(m.donor)
		m.keeper.start()
		time.Sleep(10 * time.Second)
		m.damage(m.donor, 0)
		test(m)
	})
}

// damage has a node find the bad block in its nth replica that is set aside.
func (c *testCluster) damage(n *testNode, replica int) {
	inv, err := n.inventory(c.Context())
	c.must(err)
	inv.replicas[replica].Unreadable = []ident.Range{badBlock}
}

// keepFinding makes the damage that a test feigns in an inventory last, however often the node reads the disk.
func (n *testNode) keepFinding(inv *inventory) {
	n.surveyor.mu.Lock()
	defer n.surveyor.mu.Unlock()
	n.surveyor.take = func(next *inventory) error {
		next.table, next.replicas = inv.table, inv.replicas
		return nil
	}
}

func partFor(plan api.Recovery) api.ShardRecovery {
	return plan.Shards[slices.IndexFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.Start == badBlock.Start })]
}

func nothing(*testNode) {}

const uncommitted = 699

func propose(keeper *testNode) { keeper.leading(0).Propose(markKey(uncommitted), func(any, error) {}) }

func TestReplayDropsWhatALaterLeaderOverwrote(t *testing.T) {
	withMishap(t, propose, func(m mishap) {
		if held := m.keeper.store.Replicas()[1]; held.LastIndex == held.Commit || slices.Contains(m.marked, uncommitted) {
			t.Fatal("the story failed")
		}
		if part := partFor(m.salvage(m.keeper)); part.Keeper != m.keeper.name || part.LogFrom != m.donor.name || part.Forgone != 0 {
			t.Errorf("the plan has %+v", part)
		}
		m.lost.wipe()
		m.awaitWhole(3 * time.Minute)
		if m.keeper.hasMark(uncommitted) {
			t.Error("it has applied an entry that was overwritten")
		}
	})
}

func (m mishap) forgetMissed() {
	m.marked = slices.DeleteFunc(m.marked, func(s ident.Slice) bool { return slices.Contains(m.missed, s) })
}

// Either node may die at any moment of the transfer.
func TestReplayOutlastsACrash(t *testing.T) {
	for after := time.Duration(0); after < 1200*time.Millisecond; after += 200 * time.Millisecond {
		for _, victim := range []string{"keeper", "donor"} {
			t.Run(victim+" after "+after.String(), func(t *testing.T) {
				withMishap(t, nothing, func(m mishap) {
					m.net.Degrade([]string{m.donor.ip}, []string{m.keeper.ip}, memnet.Conditions{Delay: 20 * time.Millisecond})
					m.keeper.slowSyncs.Store(true)
					m.salvage(m.keeper)
					time.Sleep(after)
					n := map[string]*testNode{"keeper": m.keeper, "donor": m.donor}[victim]
					n.kill()
					m.keeper.slowSyncs.Store(false)
					time.Sleep(time.Minute)
					n.start()
					if time.Sleep(time.Minute); n.Table() == nil { // it had not enrolled yet, so it has come back as another disk
						m.salvage(m.keeper)
					}
					m.lost.wipe()
					m.awaitWhole(3 * time.Minute)
				})
			})
		}
	}
}

func TestReplayThatCannotBeHadWaitsForANewPlan(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		inv, err := m.donor.inventory(m.Context())
		m.must(err)
		m.donor.keepFinding(inv)
		plan, err := m.keeper.Recover(m.Context(), api.Recover{})
		m.must(err)
		m.keeper.slowSyncs.Store(true) // so that it has not asked yet
		_, err = m.keeper.Recover(m.Context(), api.Recover{Confirm: plan.Confirm})
		m.must(err)
		log := inv.replicas[0].Log
		m.donor.surveyor.mu.Lock()
		inv.replicas[0].Log = ident.Outline{log.Last()} // as if it had found more damage
		m.donor.surveyor.mu.Unlock()
		m.keeper.slowSyncs.Store(false)
		if time.Sleep(time.Minute); !m.keeper.Table().Locate(badBlock.Start).Recovering {
			t.Fatal("it has gone on without entries that the plan promised")
		}

		if plan := m.salvage(m.keeper); len(plan.Shards) != 1 || partFor(plan).LogFrom != "" || partFor(plan).Forgone == 0 {
			t.Errorf("the second plan is %+v", plan)
		}
		m.forgetMissed()
		m.lost.wipe()
		m.awaitWhole(3 * time.Minute)
	})
}

// The keeper's last entry gets the term of the donor's at that index, as if each had been elected in it.
func TestReplayRefusesALogOfAnotherHistory(t *testing.T) {
	withMishap(t, propose, func(m mishap) {
		inv, err := m.donor.inventory(m.Context())
		m.must(err)
		held := m.keeper.store.Replicas()[1]
		b := m.keeper.Disk.DB.NewBatch()
		defer b.Close()
		data := codec.Encode(&replicationpb.Command{Kind: &replicationpb.Command_Machine{Machine: markKey(uncommitted)}})
		b.SetEntry(held.Shard, held.LastIndex, codec.Encode(&replicationpb.Entry{Index: held.LastIndex, Term: inv.replicas[0].LastTerm, Data: data}))
		m.must(m.keeper.Disk.Sync(b))

		m.salvage(m.keeper)
		if time.Sleep(time.Minute); !m.keeper.Table().Locate(badBlock.Start).Recovering {
			t.Error("it has made one history of two")
		}
	})
}

// The damaged disk's log lacks the first entry that the keeper has missed, and has all those for the bad block.
func TestLogBeyondAGapIsReplayed(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		m.loseEntries(1)
		m.salvage(m.keeper)
		time.Sleep(time.Minute)
		if gone := slices.DeleteFunc(m.missed, m.keeper.hasMark); len(gone) > 0 {
			t.Errorf("the recovery has dropped writes that lie beyond a gap in the log, to slices %v", gone)
		}
	})
}

// loseEntries takes from the donor's log the first that the keeper has missed.
func (m mishap) loseEntries(count uint64) {
	inv, err := m.donor.inventory(m.Context())
	m.must(err)
	r := &inv.replicas[0]
	r.Log = r.Log[len(r.Log)-2:]
	r.Log[0].Index = m.keeper.store.Replicas()[1].LastIndex + count
}

func TestGapIsCrossedForJustTheSlicesThatItLeftAlone(t *testing.T) {
	for name, inBlock := range map[string]int{"other slices": 0, "one write in the block": 1, "two": 2} {
		t.Run(name, func(t *testing.T) {
			withMishap(t, nothing, func(m mishap) {
				before := slices.Index(m.marked[m.early:], m.missed[0])
				m.loseEntries(uint64(1 + before + inBlock)) // a leader's first entry is empty
				plan := m.salvage(m.keeper)
				time.Sleep(time.Minute)
				for i, s := range m.missed {
					has := func(part api.ShardRecovery) bool { return part.Start <= s && s < part.End }
					part := plan.Shards[slices.IndexFunc(plan.Shards, has)]
					if i < inBlock {
						if part.LogFrom != "" || part.Forgone == 0 || m.keeper.hasMark(s) {
							t.Errorf("it has replayed across a lost write, or does not say what it forgoes: %+v", part)
						}
						continue
					}
					value, closer, err := m.keeper.Disk.DB.Get(markKey(s))
					if err != nil {
						t.Fatalf("the recovery has dropped the write to slice %d: %v", s, err)
					}
					if got, _ := binary.Uvarint(value); int(got) != m.early+before+i || part.Forgone != 0 {
						t.Errorf("slice %d was written after %d commands, want %d; the plan has %+v", s, got, m.early+before+i, part)
					}
					closer.Close()
				}
				m.missed = m.missed[:inBlock]
				m.forgetMissed()
				m.lost.wipe()
				m.awaitWhole(3 * time.Minute)
			})
		})
	}
}

// The gap in the log wrote one row of a slice in the bad block. The log has the only write to another row there.
func TestRecoveryThatWouldDropOtherActorsTurnsIsRefused(t *testing.T) {
	lost, kept := append(markKey(600), 'a'), append(markKey(600), 'b')
	withMishapAfter(t, nothing, [][]byte{lost, kept}, func(m mishap) {
		m.loseEntries(2) // a leader's first entry is empty
		before := m.keeper.Table().History
		plan, err := m.keeper.Recover(m.Context(), api.Recover{})
		m.must(err)
		_, err = m.keeper.Recover(m.Context(), api.Recover{Confirm: plan.Confirm})
		if !api.HasCode(err, api.CodeConflict) || !strings.Contains(err.Error(), "slices 600-600 ") {
			t.Fatalf("the recovery has ended with %v", err)
		}
		time.Sleep(time.Minute)
		if m.keeper.Table().History != before || slices.Contains(m.donor.superseded(), true) {
			t.Fatal("the refusal has changed the cluster")
		}

		m.lost.start() // so nothing is lost
		m.await(3*time.Minute, func() error {
			for _, key := range [][]byte{lost, kept} {
				_, closer, err := m.keeper.Disk.DB.Get(key)
				if err != nil {
					return err
				}
				closer.Close()
			}
			return nil
		})
	})
}
