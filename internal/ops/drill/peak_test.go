package drill

import "testing"

func TestZonesAtThePeakShareNoCores(t *testing.T) {
	cores := make([]int, 32)
	for i := range cores {
		cores[i] = i
	}
	for _, c := range []struct {
		cores, nodes int
		want         map[int]string
	}{
		{32, 9, map[int]string{0: "0,1,2", 3: "3,4,5", 1: "9,10,11", 8: "24,25,26", 9: "0,1,2"}},
		{4, 6, map[int]string{0: "0", 3: "0", 1: "1", 5: "2"}},
	} {
		for node, want := range c.want {
			if got := (Peak{Cores: cores[:c.cores], Nodes: c.nodes}).coresOf(node); got != want {
				t.Errorf("node %d of %d has the cores %s of %d, and should have %s", node, c.nodes, got, c.cores, want)
			}
		}
	}
}
