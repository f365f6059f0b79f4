//go:build openbugs

package host_test

import "testing"

// The second of two messages sends what both have gathered, in the order in which they came.
func TestBugSharedWorkWithAnotherBodyRepeats(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("b: a+b")
		survivor := s.copyOf(shop)
		s.play("a b")
		s.recover(survivor)
		s.set("b: ; a: b+a")
		s.play("b a")
		s.want("after the repeat", "a+b")
	})
}
