package pairs

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/pairs/play"
)

const inCI = 300

var (
	count   = flag.Uint64("pairs", inCI, "how many pairs of releases to play")
	first   = flag.Uint64("first", 0, "the seed of the first")
	version = flag.Uint("version", journal.Version, "the cluster version that writes the values; before 11, they are read without a sweep")
)

// perProgram bounds the compiler's memory.
const perProgram = 150

func TestNoReleaseLosesOrRefusesWhatItShouldRead(t *testing.T) {
	var all []Pair
	for i := range *count {
		all = append(all, Generate(*first+i))
	}
	var (
		mu               sync.Mutex
		passages, faulty = map[string]int{}, map[string]int{}
	)
	t.Cleanup(func() { t.Logf("%d pairs; passages: %v; pairs with a fault: %v", *count, passages, faulty) })
	for batch := range slices.Chunk(all, perProgram) {
		t.Run(fmt.Sprint(batch[0].Seed), func(t *testing.T) {
			t.Parallel()
			reports := run(t, batch, *version)
			mu.Lock()
			defer mu.Unlock()
			for i, p := range batch {
				for verdict, n := range reports[i].Verdicts {
					passages[verdict] += n
				}
				for fault, example := range reports[i].Faults {
					faulty[fault]++
					t.Errorf("%s\n%s", describe(p, fault, example), p.Source())
				}
			}
		})
	}
}

func TestOlderReleaseCarriesMarkedFieldsThroughItsTurns(t *testing.T) {
	var all []Pair
	for seed := range uint64(perProgram) {
		all = append(all, GenerateCarried(*first+seed))
	}
	for i, report := range run(t, all, journal.Version) {
		for fault, example := range report.Faults {
			t.Errorf("%s\n%s", describe(all[i], fault, example), all[i].Source())
		}
		if report.Verdicts[play.Read] == 0 {
			t.Errorf("no state of seed %d was read", all[i].Seed)
		}
	}
}

func describe(p Pair, fault, example string) string {
	return fmt.Sprintf("%s with seed %d, %s %q: %s", fault, p.Seed, p.Place, p.Edits, example)
}
