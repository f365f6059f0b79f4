package misuse_test

import (
	"maps"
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
