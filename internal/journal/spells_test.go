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
		s := &tenure{Config: Config{Retention: wanted, RetentionNow: func() time.Duration { return wanted }}}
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
