package pairs

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/journal"
)

// replay fails for every fault of some pairs, as they are stored now, and as they were at cluster version 10.
func replay(t *testing.T, seeds ...uint64) {
	t.Helper()
	replayAt(t, []uint{journal.Version, 10}, seeds...)
}

func replayAt(t *testing.T, versions []uint, seeds ...uint64) {
	t.Helper()
	var pairs []Pair
	for _, seed := range seeds {
		pairs = append(pairs, Generate(seed))
	}
	for i, report := range run(t, pairs, versions...) {
		for fault, example := range report.Faults {
			p := pairs[i%len(pairs)]
			t.Errorf("at version %d, %s\n%s", versions[i/len(pairs)], describe(p, fault, example), p.Source())
		}
	}
}

// These pairs showed a fault that has been mended since, and lie beyond those that CI plays.
func TestPairsThatOnceFailed(t *testing.T) {
	replay(t, 394, 666, 771, 812, 858, 1110, 1395, 1643, 2011, 2131, 2183, 2582, 2755, 2991, 3359, 3477, 4019, 8941, 34504, 36317, 48859,
		61960, 62441, 66739, 72349, 72596, 73360, 78691, 79469, 95946, 102137, 114435, 119141, 119276, 133419, 171936,
		204734, 205987, 208371, 217494, 236459, 240167, 264267, 273977, 163087, 185998, 293123)
}
