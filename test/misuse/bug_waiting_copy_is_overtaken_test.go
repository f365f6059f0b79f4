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
