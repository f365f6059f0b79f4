package app

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

// Cause says why a turn is taken, in a way that comes out the same when a restore or a
// forced recovery has lost the turn and it is taken again. A call's key is made from it,
// so that the service knows the call for a repeat. A cluster that is founded with scopes
// makes keys from those, which survive more changes: see scope.go in package journal.
//
// A client's message is its own cause. Mail and timers carry one that is made from the
// cause of the turn that wrote them. Positions and numbers of mail would not do: after a
// restore they go to other messages.
//
// Nothing surely tells apart two messages of one name from one turn to one actor: the next time, one may be left
// out, or their bodies may sort otherwise. So such siblings, and all that comes of them, carry a second half
// which they have in common, and it is from that half that keys are made. Between the halves is their [Cause.Shape].
type Cause []byte

const causeBytes, shapeBytes = 16, 8

// RandomCause is one that no other turn has, not even the same one if it is taken again.
func RandomCause(r *rand.Rand) Cause {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.Uint64()), r.Uint64()|1)
}

// Use is the cause of one of several turns that may have c, as those for an id that expires do. Nothing
// says whether it repeats a lost one or is another, so they are all siblings, each of a shape of its own.
func (c Cause) Use(r *rand.Rand) Cause {
	own := RandomCause(r)
	use := slices.Concat(own, own[:shapeBytes], c)
	use[len(use)-1] |= 1
	return use
}

// Random reports whether a cause goes back to a [RandomCause]. Its last bit says so.
func (c Cause) Random() bool { return len(c) > 0 && c[len(c)-1]&1 == 1 }

// Then derives a cause. Different causes, numbers or labels give different ones.
func (c Cause) Then(number uint64, labels ...string) Cause {
	b := append(make([]byte, 0, 256), byte(len(c)))
	b = binary.BigEndian.AppendUint64(append(b, c...), number)
	for _, label := range labels {
		b = append(binary.AppendUvarint(b, uint64(len(label))), label...)
	}
	sum := sha256.Sum256(b)
	if sum[causeBytes-1] &^= 1; c.Random() {
		sum[causeBytes-1] |= 1
	}
	return sum[:causeBytes]
}

// Key has the form of [NewExchange].
func (c Cause) Key() string { return uuid(binary.BigEndian.Uint64(c), binary.BigEndian.Uint64(c[8:])) }

// Own is the part of a cause that no other turn has.
func (c Cause) Own() Cause { return c[:min(len(c), causeBytes)] }

// Kin is the part that siblings have in common. A cause without siblings is its own.
func (c Cause) Kin() Cause { return c[max(len(c)-causeBytes, 0):] }

// HasSiblings reports whether other turns may have the same [Cause.Kin].
func (c Cause) HasSiblings() bool { return len(c) > causeBytes }

// Shape is a digest of which siblings there were, or 0 if there were none. If a turn is taken
// again and its siblings have another shape, then a rank may have passed from one to another.
func (c Cause) Shape() uint64 {
	if len(c) < 2*causeBytes+shapeBytes {
		return 0
	}
	return binary.BigEndian.Uint64(c[causeBytes:])
}

// Nth tells apart the things that have one cause, counting from 0.
func (c Cause) Nth(n uint64) Cause {
	if n == 0 {
		return c
	}
	return c.Then(n)
}

// Effects derives the causes of a turn's n effects. One without labels gets none. Those with equal labels are
// siblings, and are ranked by their bodies, since a handler that ranges over a map makes them in any order.
func (c Cause) Effects(n int, labels func(int) []string, body func(int) []byte) []Cause {
	causes := make([]Cause, n)
	if len(c) == 0 || n == 0 {
		return causes
	}
	siblings := map[[causeBytes]byte][]int{}
	for i := range causes {
		if l := labels(i); l != nil {
			first := [causeBytes]byte(c.Own().Then(0, l...))
			siblings[first] = append(siblings[first], i)
		}
	}
	for first, ranked := range siblings {
		var shape, kin Cause
		if c.HasSiblings() {
			shape, kin = binary.BigEndian.AppendUint64(nil, c.Shape()), c.Kin().Then(0, labels(ranked[0])...)
		}
		if len(ranked) > 1 {
			if sum := rankByBodies(ranked, body); kin == nil {
				shape, kin = sum[:shapeBytes], first[:]
			} else {
				shape = shape.Then(0, string(sum))[:shapeBytes]
			}
		}
		for rank, i := range ranked {
			causes[i] = slices.Concat(Cause(first[:]).Nth(uint64(rank)), shape, kin)
		}
	}
	return causes
}

// rankByBodies sorts siblings, and returns a digest of all their bodies.
func rankByBodies(siblings []int, body func(int) []byte) []byte {
	bodies := make(map[int][]byte, len(siblings))
	for _, i := range siblings {
		bodies[i] = Unmarked(body(i))
	}
	slices.SortStableFunc(siblings, func(a, b int) int { return bytes.Compare(bodies[a], bodies[b]) })
	sum := sha256.New()
	for _, i := range siblings {
		sum.Write(binary.AppendUvarint(nil, uint64(len(bodies[i]))))
		sum.Write(bodies[i])
	}
	return sum.Sum(nil)
}
