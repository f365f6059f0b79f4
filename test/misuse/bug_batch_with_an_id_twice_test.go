package misuse_test

import "testing"

// A chain that comes back to one of its ids keeps its order in a batch. P and Q are repeats, and Z is late.
func TestBugBatchWithAnIDTwice(t *testing.T) {
	inChains(t, func(c chained) {
		try := func(want []string, entries ...map[string]any) {
			c.send(200, "P")
			c.send(200, "Q")
			staggered(func() { c.mustBatch(entries...) }, func() { c.send(200, "Z") })
			c.want(append([]string{"P", "Q", "Z"}, want...)...)
		}
		c.key = "second copy"
		try([]string{"A"}, c.entry("P", "Z"), c.entry("A", "P"), c.entry("Q", "A"), c.entry("A", "Q"))
		c.key = "circle"
		try([]string{"A", "B"}, c.entry("A", "Z", "P"), c.entry("Q", "A"), c.entry("B", "Q"), c.entry("P", "B"))
	})
}
