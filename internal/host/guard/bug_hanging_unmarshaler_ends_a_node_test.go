//go:build openbugs

package guard

import "testing"

// A node needs one place to read bodies in, and that is all of its one processor.
func TestBugHangingUnmarshalerEndsANode(t *testing.T) {
	play(t, 1, func(_ *world, n []*node) {
		n[0].guard.Load().readers = newReaders(1)
		c := turn("a", "endless body")
		c.Part = "read"
		if n[0].run(c); n[0].hung.Load() > 0 {
			t.Error("endless bodies take all of a node's one processor")
		}
	})
}
