package journal

import (
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A shard is given any retentions at any times, and has an entry at each step.
func TestChangesOfRetentionLetNoTurnGoEarly(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		draw := func() time.Duration { return time.Duration(7+r.IntN(200)) * time.Second }
		wanted, meta := draw(), new(pb.Meta)
		s := &tenure{Config: Config{Retention: wanted, RetentionNow: func() (_, _ time.Duration) { return wanted, 0 }}}
		s.calendar.Store(newCalendar(wanted, meta))
		s.eras.Store(&eras{1, 1})
		type turn struct {
			age time.Duration
			era uint32
		}
		var turns []turn
		least, changedAt, often := wanted, time.Duration(0), 1+r.IntN(500)
		for age := time.Duration(0); age < 1500*time.Second; age += time.Duration(r.IntN(1000)) * time.Millisecond {
			if r.IntN(often) == 0 {
				wanted, changedAt = draw(), age
				least = min(least, wanted)
			}
			e := new(pb.Entry)
			s.stampSpells(e, age)
			now := s.proposedEras().advance(s.oldestEraAt(age), s.eraAt(age))
			s.eras.Store(&now)
			applySpells(meta, e)
			s.calendar.Store(newCalendar(s.Retention, meta)) // as the next host would have it
			turns = append(turns, turn{age, now.current})

			for turns[0].era < now.oldest {
				due := least
				if turns[0].age >= changedAt {
					due = wanted
				}
				if kept := age - turns[0].age; kept < due {
					t.Fatalf("seed %d: a turn was kept for %v, and not %v", seed, kept, due)
				}
				turns = turns[1:]
			}
			if settled := changedAt + 2*wanted; age > settled && age-turns[0].age > wanted*9/7+time.Second {
				t.Fatalf("seed %d: a turn is kept for %v, at a retention of %v", seed, age-turns[0].age, wanted)
			} else if some := turns[r.IntN(len(turns))]; s.eraAt(some.age) != some.era {
				t.Fatalf("seed %d: a turn of era %d is now counted in %d", seed, some.era, s.eraAt(some.age))
			} else if len(meta.Spells) > 2*(erasBack+2) {
				t.Fatalf("seed %d: the shard has %d spells", seed, len(meta.Spells))
			}
		}
	}
}

// A stampedShard has only what counts eras.
type stampedShard struct {
	*tenure
	now, least time.Duration
}

func newStampedShard(retention time.Duration, meta *pb.Meta) *stampedShard {
	s := &stampedShard{now: retention, least: retention}
	now := func() (_, _ time.Duration) { return s.now, s.least }
	s.tenure = &tenure{Config: Config{Retention: retention, RetentionNow: now}}
	s.calendar.Store(newCalendar(retention, meta))
	s.eras.Store(&eras{meta.OldestEra, meta.Era})
	return s
}

func (s *stampedShard) set(retention time.Duration) {
	s.now, s.least = retention, min(s.least, retention)
}

// entry returns the eras that the shard has after one at that age.
func (s *stampedShard) entry(age time.Duration) eras {
	s.stampSpells(new(pb.Entry), age)
	now := s.proposedEras().advance(s.oldestEraAt(age), s.eraAt(age))
	s.eras.Store(&now)
	return now
}

const week = 7 * 24 * time.Hour

func TestAMistakenRetentionThatIsTakenBackCostsAQuietShardNothing(t *testing.T) {
	for _, mended := range []time.Duration{time.Hour, week, 2 * week} {
		for _, quiet := range []time.Duration{time.Second, 30 * time.Second, 3 * time.Hour} {
			s := newStampedShard(week, new(pb.Meta))
			for age := time.Duration(0); age < 2*week; age += time.Hour {
				s.entry(age)
			}
			s.entry(2 * week)
			s.set(14 * time.Second)
			before := s.entry(2 * week)
			s.set(mended)
			listedIn := s.nextEra()
			if after := s.entry(2*week + quiet); after != before || listedIn != after.current {
				t.Errorf("%v after a return to %v, eras %v have become %v, and a refusal is listed in %d",
					quiet, mended, before, after, listedIn)
			}
		}
	}
}

// A type's bodies go once their era is before that of the age which is to be kept.
func TestARestoredShardTakesNoTurnForOlderThanItIs(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		draw := func() time.Duration { return time.Duration(7+r.IntN(700)) * time.Second }
		old := newStampedShard(draw(), new(pb.Meta))
		var erasBySecond []uint32
		for second := range 1 + r.IntN(500) {
			if r.IntN(100) == 0 {
				old.set(draw())
			}
			erasBySecond = append(erasBySecond, old.entry(time.Duration(second)*time.Second).current)
		}
		cut := &pb.Restored{AgeMs: uint64(len(erasBySecond)) * 1000}
		s := newStampedShard(old.now, &pb.Meta{Restored: cut, OldestEra: restoredEra - erasBack, Era: restoredEra})
		s.set(old.least)
		s.set(old.now)
		for second, era := range erasBySecond {
			back := old.proposedEras().current - era
			if counted := s.eraAt(time.Duration(second) * time.Second); back <= erasBack && counted > restoredEra-back {
				t.Fatalf("seed %d: the turn of second %d lies in era %d, which counts as over by then: it has era %d",
					seed, second, restoredEra-back, counted)
			}
		}
	}
}
