package runs

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestVeryLargeValuesAreKeptWholeAndShrinkIfTheyCan(t *testing.T) {
	const size = maxSpare + writeSize/2
	noise := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // cannot fail
	r := newRig(t, 8*size, rows{})
	r.commit(Change{}, rows{"b1": strings.Repeat("x", 2*largeValue), "b2": string(noise), "b3": strings.Repeat("x", size), "b4": "small"})
	r.now().checkAndRelease(t)
	if r.size() > size+size/8 {
		t.Errorf("the files have %d bytes, of which %d are noise", r.size(), size)
	}
}
