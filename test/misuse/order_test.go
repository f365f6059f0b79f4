package misuse_test

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// One batch has A after Z, and B after A. A repeats an old id, and this copy is refused for its form.
// B finds A's old receipt, and must wait for Z all the same.
func TestBugFlawedRepeatBreaksChain(t *testing.T) {
	inChains(t, func(c chained) {
		for _, flaw := range []struct {
			field string
			value any
		}{{"redelivered", true}, {"traceparent", 7}, {"message", 7}} {
			c.key = flaw.field
			c.send(200, "A")
			repeat := c.entry("A", "Z")
			repeat[flaw.field] = flaw.value
			if got := c.batch(repeat, c.entry("B", "A")); !slices.Equal(got, []int{400, 425}) {
				c.t.Errorf("%s: without Z, the copy of A and B got %v", flaw.field, got)
			}
			c.send(200, "Z")
			if got := c.batch(repeat, c.entry("B", "A")); !slices.Equal(got, []int{400, 200}) {
				c.t.Errorf("%s: after Z, the copy of A and B got %v", flaw.field, got)
			}
			c.want("A", "Z", "B")
		}
	})
}

// A sound copy of A comes after Z. One nearer to B is refused, and what it comes after cannot be read.
// That one must not stand for A, or B would have nothing to wait for. B is first, so that no link at the host helps.
func TestBugFlawedCopyHidesASoundOne(t *testing.T) {
	inChains(t, func(c chained) {
		for key, flaw := range map[string]map[string]any{"misspelt": {"afer": "Z"}, "number": {"after": 7}, "list": {"after": []any{"Z", 7}}} {
			c.key = key
			c.send(200, "A")
			flawed := c.entry("A")
			maps.Copy(flawed, flaw)
			if got := c.batch(c.entry("B", "A"), flawed, c.entry("A", "Z")); !slices.Equal(got, []int{425, 400, 200}) {
				c.t.Errorf("%s: without Z, B and the copies of A got %v", key, got)
			}
			c.send(200, "Z")
			c.batch(c.entry("B", "A"), flawed, c.entry("A", "Z"))
			c.want("A", "Z", "B")
		}
	})
}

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
