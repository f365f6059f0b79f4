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

// logShare is how much log a replica may keep for one that lags. The disk's room counts only
// once all logs together have outgrown it, so one busy shard can use what the others leave.
func (s *Store) logShare() int {
	if room := s.Disk.RoomForLogs(); s.logged > room {
		return s.share(min(room, s.LogBytes))
	}
	return s.share(s.LogBytes)
}

// overfull reports whether the logs have outgrown their shares, which only snapshots make them do, and the disk is about
// to touch its reserve. No replica is worth a sound node: the snapshots are then given up, and begun again.
func (s *Store) overfull() bool { return s.logged > s.Disk.RoomForLogs() && s.Disk.NearReserve() }

// truncate drops the part of the log that every replica has. For one that lags
// it keeps up to maxBytes, so that a pause or a restart costs no snapshot.
// Followers keep as much as their leader, since they may be leading by then.
func (g *group) truncate(maxBytes int) {
	if g.role == raft.StateLeader {
		floor := g.hard.commit
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
			floor = min(floor, pr.Match)
			if p := g.peers[id]; p != nil {
				match, now := min(pr.Match, g.entries.last), g.store.now()
				p.catchUp.note(g.entries.last-match, now)
				if g.entries.bytes-g.entries.bytesUpTo(match) > maxBytes {
					p.catchUp.notePace(match, g.entries.last, now)
				}
			}
		})
		g.floor = floor
		g.trail.allHave(floor)
	}
	g.entries.evict(min(g.applied.Index, g.commits[0], g.evictable(g.store.now())))

	// Raft hears of a batch only once all of it is applied, so its count may trail
	// ours. It reads the log from there on when it campaigns.
	applied := g.raft.BasicStatus().Applied
	index := min(applied, g.floor)
	if g.entries.bytes > maxBytes {
		if g.store.overfull() {
			g.giveUpCopies()
		}
		index = max(index, min(applied, g.spareOfCopies()))
	}
	purge := g.applied.Purge > g.entries.truncated() // see [Tx.Purge]
	if g.entries.bytesUpTo(index) < min(truncateAt, maxBytes/4+1) && !(purge && index >= g.applied.Purge) {
		return
	}
	// The applied rows precede this write in the write-ahead log, so no crash can keep
	// the truncation and lose them.
	lineage := g.lineage.truncating(g.entries, index, g.trail.floor.Load())
	last := g.entries.truncate(index)
	g.writing++
	g.store.writer.add(write{g: g, truncate: &pb.Mark{Index: last.index, Term: last.term, Sum: uint64(g.entries.sum(index))}, lineage: lineage, purge: purge})
}

func (g *group) giveUpCopies() {
	for _, p := range g.peers {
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
	for id, p := range g.peers {
		if p.copying || p.catchingUp(g.store.now()) {
			pr, _ := g.progress(id)
			spare = min(spare, pr.Match)
		}
	}
	return spare
}
