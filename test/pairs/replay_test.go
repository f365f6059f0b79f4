package pairs

import "testing"

// replay fails for every fault of some pairs, whether or not it is known.
func replay(t *testing.T, seeds ...uint64) {
	t.Helper()
	var pairs []Pair
	for _, seed := range seeds {
		pairs = append(pairs, Generate(seed))
	}
	for i, report := range run(t, pairs) {
		for fault, example := range report.Faults {
			t.Errorf("%s\n%s", describe(pairs[i], fault, example), pairs[i].Source())
		}
	}
}

// These pairs showed a fault that has been mended since, and lie beyond those that CI plays.
func TestPairsThatOnceFailed(t *testing.T) {
	replay(t, 394, 666, 771, 812, 858, 1110, 1395, 1643, 2011, 2131, 2183, 2582, 2755, 2991, 3359, 3477, 4019, 8941, 34504, 36317, 48859,
		61960, 62441, 66739, 72349, 72596, 73360, 78691, 79469, 95946, 102137, 114435, 119141, 119276, 133419, 171936,
		204734, 205987, 208371, 217494, 236459, 240167, 264267, 273977, 163087, 185998, 293123)
}
