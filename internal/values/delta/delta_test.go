package delta

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// state is a counter, the records from first up to end, and another counter.
func state(counter, first, end int) []byte {
	b := fmt.Appendf(nil, `{"events":%d,"lines":[`, counter)
	for i := first; i < end; i++ {
		b = fmt.Appendf(b, `{"marks":"%016x","goods":"wind turbine parts","pieces":%d},`, rand.NewPCG(uint64(i), 1).Uint64(), i)
	}
	return fmt.Appendf(b, `],"fees":%d}`, counter)
}

func roundTrip(t *testing.T, old, text []byte) []byte {
	t.Helper()
	delta := Make(old, text, 2*len(text)+32)
	if got, err := Apply(old, delta, len(text)); err != nil || !bytes.Equal(got, text) {
		t.Fatalf("from %q, %q came back as %q, %v", old, text, got, err)
	}
	if got := Length(delta, 2*len(text)); got != len(text) {
		t.Fatalf("a delta for %d bytes says that it makes %d", len(text), got)
	}
	return delta
}

func TestADeltaIsAboutAsLargeAsTheChange(t *testing.T) {
	old := state(9, 0, 1000)
	for name, c := range map[string]struct {
		text []byte
		most int
	}{
		"counters at both ends":  {state(10, 0, 1000), 40},
		"a record is added":      {state(10, 0, 1001), 120},
		"a queue moves on":       {state(10, 1, 1001), 150},
		"100 are put first":      {state(10, -100, 1000), 7500},
		"the older half is gone": {state(10, 500, 1000), 80},
		"one in the middle":      {bytes.Replace(old, []byte(`:500}`), []byte(`:0}`), 1), 20},
	} {
		if delta := roundTrip(t, old, c.text); len(delta) > c.most {
			t.Errorf("%s: the delta has %d bytes", name, len(delta))
		}
	}
	if text := state(9, 1000, 2000); Make(old, text, len(text)/2) != nil {
		t.Error("there is a short delta to a text that is all new")
	}
}

func TestRandomEditsComeBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		old := state(1, 0, random.IntN(30))
		text := old
		for range random.IntN(6) {
			a, b, c := random.IntN(len(text)+1), random.IntN(len(text)+1), random.IntN(len(old))
			text = slices.Concat(text[:a], old[c:min(len(old), c+random.IntN(200))], text[b:])
		}
		roundTrip(t, old, text)
	}
}

func FuzzDelta(f *testing.F) {
	f.Add(state(1, 0, 5), state(2, 1, 6))
	f.Add([]byte("abc"), []byte{1, 'x', 2, 2})
	f.Fuzz(func(t *testing.T, old, other []byte) {
		roundTrip(t, old, other)
		if text, _ := Apply(old, other, 1000); len(text) > 1000 { // as a damaged delta
			t.Errorf("it made %d bytes", len(text))
		}
		if length := Length(other, 1000); length < 0 || length > 1000 {
			t.Errorf("it says that it makes %d bytes", length)
		}
	})
}

func BenchmarkMake(b *testing.B) {
	old := state(9, 0, 1000)
	for name, text := range map[string][]byte{"alike": state(10, 1, 1001), "unlike": state(9, 1000, 2000)} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				Make(old, text, len(text)/2)
			}
		})
	}
}
