package replication

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// truncateAt is how much log must be spare before it is worth a write. Entries that
// are left for long are copied to the tree, which costs more.
const truncateAt = 32 << 10

// mostDropped entries go at a tick, since their lineage is written in one batch, and a log may have millions.
const mostDropped = 16 * lineageRowEntries

// leastWeighed is the size from which a log is worth the reads that tell the size of its shard.
const leastWeighed = 256 << 10

// catchUpTime is how long the log is kept at least for a replica that has had a snapshot, from then
// or from when it last came closer to the log's end than it had been. While the replica answers it
// gets as long as its snapshot took, which is what another would cost: writes may come in bursts.
const catchUpTime tick = 100

// catchUp is a replica's way from a snapshot to the end of the log. Only a new least lag
// or keeping pace prolongs it, so a replica that is slower than the writes cannot make the log grow for ever.
type catchUp struct {
	began, grace, until tick
	lag                 uint64 // the least so far, in entries
	goal                uint64 // where the log ended when the replica reached the goal before
}

func beginCatchUp(now, copyTook tick) catchUp {
	grace := max(catchUpTime, copyTook)
	return catchUp{began: now, grace: grace, until: now + grace, lag: math.MaxUint64}
}

// catchingUp reports whether the log is kept for a replica that has had a snapshot.
func (p *peer) catchingUp(now tick) bool {
	return now < p.catchUp.until && now < max(p.heard, p.catchUp.began)+catchUpTime
}

func (c *catchUp) note(lag uint64, now tick) {
	if now < c.until && lag < c.lag {
		c.until, c.lag = max(c.until, now+c.grace), lag
	}
}

// notePace is for a replica that lacks more than the log's limit. One with a slow disk may trail by a constant
// time, and another snapshot would leave it no closer. The time for each goal bounds the log. It is
// more than the grace, since an acknowledgement may fall just short of the goal, and the next is a sync away.
func (c *catchUp) notePace(match, last uint64, now tick) {
	if now < c.until && match >= c.goal {
		c.until, c.goal = now+c.grace+catchUpTime, last
	}
}

// logLimit is what all of the node's logs may take.
func (s *Store) logLimit() logSize {
	return logSize{bytes: min(s.Disk.RoomForLogs(), s.LogBytes), entries: s.Memory / memoryPerEntry}
}

// logShare is how much of its log a replica keeps for one that lags, whatever its size and the others'.
func (s *Store) logShare() int { return s.groups.share(min(cheapLogs, s.logLimit().bytes)) }

// keptLog is the group's part in [logBudget.review].
func (g *group) keptLog() keptLog {
	l := g.entries
	spare := max(min(g.applied.Index, g.spareOfCopies()), l.truncated())
	return keptLog{
		shard: g.shard, worth: l.keeper.worth(),
		size:  logSize{l.bytes, int(l.last - l.truncated())},
		spare: logSize{l.bytesUpTo(spare), int(spare - l.truncated())},
	}
}

// dropsLog reports whether the log is no longer to be kept for replicas that lag: see logkeep.go.
func (g *group) dropsLog(cheap int) bool {
	s, l := g.store, g.entries
	facts := logFacts{bytes: l.bytes, truncated: l.truncated(), floor: g.floor, erasure: g.applied.Purge}
	outlived := l.keeper.outlived(facts, cheap, s.now())
	weigh := l.keeper.wantsWeight(l.bytes, max(cheap/2, leastWeighed))
	if weigh {
		spans := g.machine.Spans(g.desc)
		s.tasks.Go(func() {
			bytes, err := s.Disk.DB.SizeOf(spans)
			if s.fatal(err) == nil {
				g.do(func() { l.keeper.weighed(int(bytes), facts.bytes) })
			}
		})
	}
	return outlived || s.logs.drops(g.shard)
}

// overfull reports whether the logs have outgrown their shares, which only snapshots make them do, and the disk is about
// to touch its reserve. No replica is worth a sound node: the snapshots are then given up, and begun again.
func (s *Store) overfull() bool {
	return s.logs.total.bytes > s.Disk.RoomForLogs() && s.Disk.NearReserve()
}

// truncate drops the part of the log that every replica has. For one that lags
// it keeps the rest, so that an absence costs no snapshot, until [group.dropsLog].
// Followers keep as much as their leader, since they may be leading by then.
func (g *group) truncate(cheap int) {
	if g.role == raft.StateLeader {
		floor := g.hard.commit
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
			floor = min(floor, pr.Match)
			if p := g.peers.byID[id]; p != nil {
				match, now := min(pr.Match, g.entries.last), g.store.now()
				p.catchUp.note(g.entries.last-match, now)
				if g.entries.bytes-g.entries.bytesUpTo(match) > cheap {
					p.catchUp.notePace(match, g.entries.last, now)
				}
			}
		})
		g.floor = floor
		g.trail.allHave(floor)
	}
	g.entries.evict(min(g.applied.Index, g.commits[0], g.peers.evictable(g.entries.last, g.store.now())))

	// Raft hears of a batch only once all of it is applied, so its count may trail
	// ours. It reads the log from there on when it campaigns.
	applied := g.raft.BasicStatus().Applied
	index := min(applied, g.floor)
	drop := g.dropsLog(cheap)
	if drop {
		if g.store.overfull() {
			g.giveUpCopies()
		}
		index = max(index, min(applied, g.spareOfCopies(), g.entries.truncated()+mostDropped))
	}
	index = min(index, g.keptForArchive())
	purge := g.applied.Purge > g.entries.truncated() // see [Tx.Purge]
	if g.entries.bytesUpTo(index) < min(truncateAt, cheap/4+1) && !(purge && index >= g.applied.Purge) {
		return
	}
	// The applied rows precede this write in the write-ahead log, so no crash can keep
	// the truncation and lose them.
	lineage := g.lineage.truncating(g.entries, index, g.trail.floor.Load())
	last := g.entries.truncate(index)
	g.entries.keeper.truncated(index, g.floor)
	g.writing++
	g.store.writer.add(write{g: g, truncate: &pb.Mark{Index: last.index, Term: last.term, Sum: uint64(g.entries.sum(index))}, lineage: lineage, purge: purge})
}

func (g *group) giveUpCopies() {
	for _, p := range g.peers.byID {
		if p.copying {
			if p.endCopy(); !p.gaveUp {
				p.gaveUp = true
				g.log.Warn("gave up copying a shard, since there is no room for the writes that come meanwhile; if it stays short of a replica, make room on this node", "to", p.node)
			}
		}
		p.catchUp = catchUp{}
	}
}

// spareOfCopies is the last entry that no replica needs whose snapshot is under way or being caught
// up from. A snapshot is useless without the log that follows it: the replica would only need another.
func (g *group) spareOfCopies() uint64 {
	spare := g.entries.last
	for id, p := range g.peers.byID {
		if p.copying || p.catchingUp(g.store.now()) {
			pr, _ := g.progress(id)
			spare = min(spare, pr.Match)
		}
	}
	return spare
}
