package process

import "testing"

func TestCollectorGetsWholeThreadsWhereOneMoreWillDo(t *testing.T) {
	for _, c := range []struct{ given, cores, most, want int }{
		{3, 3, 64, 4}, {6, 6, 64, 7}, {1, 1, 64, 1}, {8, 8, 64, 8},
		{3, 32, 64, 3}, // a quota
		{6, 6, 4, 4},   // little memory
	} {
		if got := threadsFor(c.given, c.cores, c.most); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
