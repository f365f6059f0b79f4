package journal

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An era is a seventh of the retention, so a change of the retention changes how eras are counted. A shard notes each
// change as a spell: from this age on, eras have this length. No row moves.
//
// A spell begins in the era of the shard's last entry, which goes on for a whole new length. So no era is ever shorter
// than those of the least retention, and the rings, which have room for only so many, never let a row go before that
// has passed.
//
// Time is never counted by a length that may not have held for it. Nothing says when a quiet shard's retention was
// changed, so its quiet time ends no era. A backup has no spells, so its eras count as the shortest that there can be.
//
// The eras before the last spell expire as if they had its length, one with each new era. So a shorter retention frees
// its room only over that retention, and one that was set by mistake can be taken back. A longer one holds for the turns
// from then on. A host whose table is old may change a shard back for a moment, which only makes an era longer.

// spells has the changes of a shard's retention that still matter, oldest first.
type spells []*pb.Spell

func retentionOf(s *pb.Spell) time.Duration { return time.Duration(s.RetentionMs) * time.Millisecond }

func startOf(s *pb.Spell) time.Duration { return time.Duration(s.AgeMs) * time.Millisecond }

func eraLengthOf(retention time.Duration) time.Duration {
	return max(retention/erasKept, time.Millisecond)
}

// eraIn counts eras from the start of a spell, in either direction.
func eraIn(s *pb.Spell, age time.Duration) uint32 {
	since, length := age-startOf(s), eraLengthOf(retentionOf(s))
	passed := since / length
	if since%length < 0 {
		passed-- // division rounds towards zero
	}
	return uint32(max(time.Duration(s.Era)+passed, 1))
}

// eraAt is the era that a shard had at an age. It takes the spell with which the shard began.
func (list spells) eraAt(first *pb.Spell, age time.Duration) uint32 {
	for _, next := range list {
		if age < startOf(next) {
			return min(eraIn(first, age), next.Era)
		}
		first = next
	}
	return eraIn(first, age)
}

// with adds a spell, and leaves out those that no kept era lies in.
func (list spells) with(next *pb.Spell, oldestEra uint32) spells {
	for len(list) > 1 && list[1].Era < oldestEra {
		list = list[1:]
	}
	if n := len(list); n > 1 && list[n-1].Era == next.Era && list[n-2].Era == next.Era { // the first says when that era was reached
		list = list[:n-1]
	}
	return append(slices.Clip(list), next)
}

// A calendar is how a shard counts its eras, as of the last entry proposed.
type calendar struct {
	first  *pb.Spell // by the retention that the cluster was founded with
	spells spells
}

func newCalendar(founded time.Duration, meta *pb.Meta) *calendar {
	first := &pb.Spell{Era: 1, RetentionMs: uint64(founded.Milliseconds())}
	if meta.Restored != nil {
		first.AgeMs, first.Era = meta.Restored.AgeMs, restoredEra
	}
	return &calendar{first, meta.Spells}
}

func (c *calendar) present() *pb.Spell {
	if len(c.spells) == 0 {
		return c.first
	}
	return c.spells[len(c.spells)-1]
}

// retention is the shard's, which follows the table's with the shard's next entry.
func (s *tenure) retention() time.Duration { return retentionOf(s.calendar.Load().present()) }

// retentions returns the table's retention, and the least that it has been.
func (s *tenure) retentions() (now, least time.Duration) {
	if s.RetentionNow == nil {
		return s.Retention, s.Retention
	}
	return s.RetentionNow()
}

// nextRetention is the one that the shard's next entry will have.
func (s *tenure) nextRetention() time.Duration {
	if s.RetentionNow == nil || !s.mayWrite(api.RetentionVersion) {
		return s.retention()
	}
	now, _ := s.RetentionNow()
	return now
}

// eraAt counts from 1, or from restoredEra since a restore.
func (s *tenure) eraAt(age time.Duration) uint32 {
	c := s.calendar.Load()
	if age < startOf(c.first) { // in the backup
		_, least := s.retentions()
		return eraIn(&pb.Spell{AgeMs: c.first.AgeMs, Era: c.first.Era, RetentionMs: uint64(least.Milliseconds())}, age)
	}
	return c.spells.eraAt(c.first, age)
}

// nextEra is the least that an entry can have which is proposed from now on, if the retention stays as it is.
func (s *tenure) nextEra() uint32 {
	if s.nextRetention() != s.retention() {
		return s.lastEra()
	}
	return s.eraAt(s.age())
}

func (s *tenure) lastEra() uint32 { return max(s.proposedEras().current, 1) }

// stampSpells has an entry begin a spell, if the retention has been changed. It must come before the entry is given its eras.
func (s *tenure) stampSpells(e *pb.Entry, age time.Duration) {
	wanted, was := s.nextRetention(), s.calendar.Load()
	if wanted == retentionOf(was.present()) {
		return
	}
	next := &pb.Spell{AgeMs: uint64(age.Milliseconds()), Era: s.lastEra(), RetentionMs: uint64(wanted.Milliseconds())}
	e.Spells = was.spells.with(next, s.proposedEras().oldest)
	s.calendar.Store(&calendar{was.first, e.Spells})
}

// oldestEraAt is the first era that must still be kept at an age.
func (s *tenure) oldestEraAt(age time.Duration) uint32 {
	return eraIn(s.calendar.Load().present(), age-s.retention()-s.slack())
}

// retentionIsNew reports whether some gateway may go by another retention than the shard's.
func (s *tenure) retentionIsNew() bool {
	c := s.calendar.Load()
	return s.nextRetention() != s.retention() || len(c.spells) > 0 && s.age()-startOf(c.present()) < s.eraLength()
}

func applySpells(meta *pb.Meta, e *pb.Entry) {
	if len(e.Spells) > 0 {
		meta.Spells = nil
	}
	for _, s := range e.Spells { // copied, since the entry's memory is used again
		meta.Spells = append(meta.Spells, &pb.Spell{AgeMs: s.AgeMs, Era: s.Era, RetentionMs: s.RetentionMs})
	}
}
