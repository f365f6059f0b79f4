package app

import "testing"

// Turns have one shape just if they send the same bodies, in whatever order, however many siblings lie above them.
func TestShapeTellsBodiesAtEveryDepth(t *testing.T) {
	effects := func(of Cause, bodies string) []Cause {
		return of.Effects(len(bodies), func(int) []string { return []string{"mail"} }, func(i int) []byte { return []byte{bodies[i]} })
	}
	turn := Cause(nil).Then(0, "turn")
	for depth := range 4 {
		seen := map[uint64]string{}
		for _, bodies := range []string{"y", "xy", "yz", "yy", "yyy", "xyz"} {
			shape := effects(effects(turn, bodies)[0], "y")[0].Shape() // one turn further on
			if other, taken := seen[shape]; taken {
				t.Errorf("at depth %d, %s and %s have one shape", depth, bodies, other)
			}
			seen[shape] = bodies
		}
		if effects(turn, "xy")[0].Shape() != effects(turn, "yx")[0].Shape() {
			t.Errorf("at depth %d the order counts", depth)
		}
		turn = effects(turn, "ab")[1]
	}
}
