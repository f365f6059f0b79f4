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
// so that the service knows the call for a repeat.
//
// A client's message is its own cause. Mail and timers carry one that is made from the
// cause of the turn that wrote them. Positions and numbers of mail would not do: after a
// restore they go to other messages.
type Cause []byte

const causeBytes = 16

// RandomCause is for a turn that nothing would identify if it were taken again.
func RandomCause(r *rand.Rand) Cause {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.Uint64()), r.Uint64())
}

// Then derives a cause. Different causes, numbers or labels give different ones.
func (c Cause) Then(number uint64, labels ...string) Cause {
	b := append(make([]byte, 0, 256), byte(len(c)))
	b = binary.BigEndian.AppendUint64(append(b, c...), number)
	for _, label := range labels {
		b = append(binary.AppendUvarint(b, uint64(len(label))), label...)
	}
	sum := sha256.Sum256(b)
	return sum[:causeBytes]
}

// Key has the form of [NewExchange].
func (c Cause) Key() string { return uuid(binary.BigEndian.Uint64(c), binary.BigEndian.Uint64(c[8:])) }

// Effects derives the causes of one turn's effects. Those with equal labels are told
// apart by their order, so what else the turn does is of no account.
type Effects struct {
	Of   Cause
	seen map[[causeBytes]byte]uint64
}

// ByBody lists the indexes of n effects in the order of their bodies. Given to [Effects.Next] in that order,
// they get the same causes although the handler made them in another, as one that ranges over a map does.
func ByBody(n int, body func(int) []byte) []int {
	order := make([]int, n)
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return bytes.Compare(body(a), body(b)) })
	return order
}

// Next is the cause of the next effect with those labels.
func (e *Effects) Next(labels ...string) Cause {
	if e.seen == nil {
		e.seen = map[[causeBytes]byte]uint64{}
	}
	cause := e.Of.Then(0, labels...)
	before := e.seen[[causeBytes]byte(cause)]
	e.seen[[causeBytes]byte(cause)]++
	if before > 0 {
		return cause.Then(before)
	}
	return cause
}
