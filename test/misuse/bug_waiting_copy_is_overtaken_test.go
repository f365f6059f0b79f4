package misuse_test

import (
	"testing"
	"time"
)

// In the chain X, A, Z, A, B, the second copy of A comes while the first still waits, and so is no repeat yet.
// Once it is one, it must get the first answer, and must keep B behind Z.
func TestBugWaitingCopyIsOvertaken(t *testing.T) {
	inChains(t, func(c chained) {
		staggered(
			func() { c.send(200, "A", "X") },
			func() { c.send(200, "A", "Z") },
			func() { c.send(200, "B", "A") },
			func() { c.send(200, "X") },
			func() { c.send(200, "Z", "A") },
		)
		c.want("X", "A", "Z", "B")

		c.key = "y"
		began := time.Now()
		staggered(func() { c.send(200, "A", "never") }, func() { c.send(200, "A") })
		if took := time.Since(began); took > time.Second {
			t.Errorf("the copy of a message that had been applied waited %v", took)
		}
	})
}

// Several copies wait, for different ids, and one of them is another message under the same id.
func TestEveryWaitingCopyKeepsItsSuccessorBehind(t *testing.T) {
	inChains(t, func(c chained) {
		other := c.entry("A", "W")
		other["body"] = chainLine{"other"}
		staggered(
			func() { c.send(200, "A", "X", "Z") },
			func() {
				if status := c.batch(other)[0]; status != 409 {
					t.Errorf("another message under the id got %d", status)
				}
			},
			func() { c.send(200, "A", "X") },
			func() { c.send(200, "B", "X", "A") },
			func() { c.send(200, "X") },
			func() { c.send(200, "Z") },
			func() { c.send(200, "W") },
		)
		c.want("X", "A", "Z", "W", "B")
	})
}
