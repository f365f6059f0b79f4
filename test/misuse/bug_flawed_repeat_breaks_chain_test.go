package misuse_test

import (
	"slices"
	"testing"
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
