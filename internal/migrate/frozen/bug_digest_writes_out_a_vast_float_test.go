package frozen

import (
	"math/big"
	"testing"
)

// magnified keeps a big.Float that readers are not shown.
type magnified[More any] struct {
	factor big.Float
	More   More
}

func (s *magnified[_]) MarshalBinary() ([]byte, error)    { return s.factor.GobEncode() }
func (s *magnified[_]) UnmarshalBinary(form []byte) error { return s.factor.GobDecode(form) }

// To write out these numbers would take hours.
func TestBugDigestWritesOutAVastFloat(t *testing.T) {
	for _, exponent := range []int{1 << 30, -1 << 30} {
		vast := new(big.Float).SetMantExp(big.NewFloat(0.75), exponent)
		wantFate(t, fits, magnified[int]{factor: *vast}, new(magnified[string]))
	}
	wantFate(t, fits, magnified[int]{factor: *big.NewFloat(0.75).SetPrec(1 << 30)}, new(magnified[string]))
}
