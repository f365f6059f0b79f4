package sim

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/must"
)

var promotionSeeds = flag.Uint64("promotions", 3, "how many seeds each test of promotions plays")

// playPromotions ends a short life of a primary and its standby in some way.
func playPromotions(t *testing.T, end func(*followed) error) {
	for seed := range *promotionSeeds {
		scenario := Scenario{Seed: seed + 1, Nodes: 3, Founders: 3, Replicas: 3, Shards: 3, Rate: 20, Network: memnet.LAN}
		scenario.Idle = 20 * time.Second
		scenario.Rounds = []Round{{Faults: []Fault{{Kind: kindNamed("kill"), Victims: []int{0}, At: 8 * time.Second,
			For: 4 * time.Second}}}}
		t.Run(fmt.Sprint(scenario.Seed), func(t *testing.T) { playFollowedTo(t, scenario, false, end) })
	}
}

// orderUnderAFault repeats a promotion until it is sealed or refused.
func (f *followed) orderUnderAFault(order api.Promote) (refused bool, err error) {
	fault := f.drawFault()
	var striking sync.WaitGroup
	striking.Go(func() { f.inflict(fault, true) })
	defer striking.Wait()
	order.Replaces = f.standbyOf
	err = eventually(func() error {
		err := f.request(http.MethodPost, f.machines[0].url()+"/v1/standby/promote", 15*time.Second, order, nil)
		if refused = err != nil && strings.Contains(err.Error(), `"conflict"`); refused {
			return nil
		}
		return err
	})
	return refused, err
}

func (f *followed) awaitOpening() error {
	for _, m := range f.machines {
		m.mayChange.Store(true)
	}
	return f.awaitWhole()
}

// The bucket has less damage each time, and the promotion is to a cut drawn at random. While that is refused, every
// replica must still have the newest cut's rows, and must not have loaded them again.
func TestAPromotionOpensOrHasChangedNothing(t *testing.T) {
	playPromotions(t, func(f *followed) error {
		f.killPrimary()
		time.Sleep(5 * time.Second) // for writes that land late
		if err := f.compare(); err != nil {
			return err
		}
		ctx, sound := context.Background(), archive.In(&f.primary.bucket)
		oldest, newest := must.Get(sound.OldestCut(ctx)), must.Get(sound.Newest(ctx)).Cut
		for share := 0.5; ; share /= 8 {
			damaged := f.primary.bucket.Clone()
			files := damaged.Files()
			for _, name := range slices.Sorted(maps.Keys(files)) {
				if !strings.HasPrefix(name, "bases/") && !strings.HasPrefix(name, "segments/") || f.rand.Float64() >= share {
					continue
				}
				data := bytes.Clone(files[name])
				data[f.rand.IntN(len(data))] ^= 1
				_ = damaged.Put(ctx, name, data) // it never fails
			}
			f.bucket.Show(damaged)
			at := oldest.Until.Add(between(f.rand, 0, newest.From.Sub(oldest.Until)))
			refused, err := f.orderUnderAFault(api.Promote{PrimaryIsDown: true, AtMs: at.UnixMilli(), IgnoreLaterErasures: true})
			f.log.Warn("PROMOTION", "damage", share, "refused", refused)
			switch sealed := must.Get(archive.In(damaged).Newest(ctx)).Seal != nil; {
			case err != nil:
				return err
			case sealed == refused:
				return fmt.Errorf("sealed is %v, and so is refused", sealed)
			case sealed:
				return f.awaitOpening()
			case share < 1e-6:
				return errors.New("a sound cut is refused")
			}
			// No shard could load its rows again from that bucket.
			if err := inTurn(f.awaitReplicas, func() error { return f.compareWith(f.primary.bucket.Clone(), damaged) }); err != nil {
				return err
			}
		}
	})
}

// The primary runs on, under faults and with a bucket that may be away, and is sent to all the time.
func TestAPrimaryAndItsSuccessorNeverBothAcknowledge(t *testing.T) {
	playPromotions(t, func(f *followed) error {
		p := f.primary
		cut, err := p.awaitCut(context.Background(), time.Now())
		if err != nil {
			return err
		}
		time.Sleep(3 * time.Second)
		weathers := []membucket.Weather{{}, {Silent: true}, {Rand: f.rand, Fails: 0.9}, {SilentToWrites: true}}
		p.bucket.Set(weathers[p.Seed%4])
		order := api.Promote{AwaitPrimary: true, AtMs: cut.Cut.Until.UnixMilli(), IgnoreLaterErasures: true}
		if refused, err := f.orderUnderAFault(order); err != nil || refused {
			return fmt.Errorf("the promotion was refused: %w", err)
		}
		takes := func(s *simulation) bool {
			return slices.ContainsFunc(s.machines, func(m *machine) bool { return s.askImpatiently(m, 0, false) == nil })
		}
		var opened time.Time
		for began := time.Now(); opened.IsZero() || time.Since(opened) < 30*time.Second; time.Sleep(time.Second) {
			if opened.IsZero() && takes(f.simulation) {
				opened = time.Now()
			}
			if takes(p.simulation) && !opened.IsZero() {
				return fmt.Errorf("the primary acknowledges %v after its successor", time.Since(opened))
			} else if time.Since(began) > 2*archive.LeaseOutlasted {
				return errors.New("the standby does not open")
			}
			if f.rand.IntN(40) == 0 {
				p.inflict(Fault{Kind: kindNamed(pick(f.rand, "kill", "pause")), Victims: []int{f.rand.IntN(p.Nodes)},
					For: between(f.rand, 0, 6*time.Second)}, true)
			}
		}
		return f.awaitOpening()
	})
}
