package frozen

import (
	"math/big"
	"testing"
)

// checkedFate is what a program that has declared nothing makes of a value from cluster version 10. Its writer must be able to read it.
func checkedFate(t *testing.T, value, into any) (int, error) {
	t.Helper()
	_, _, data := saved(t, value)
	return checkedFateOf(data, into)
}

func checkedFateOf(data []byte, into any) (int, error) {
	if got, err := fateOf(data, into); got != fits {
		return got, err
	} else if err := CheckState(data, into); err != nil {
		return added, err
	}
	return fits, nil
}

func TestChangesBesideMarshalersNeedNoDeclaration(t *testing.T) {
	type (
		first struct {
			Sum  *big.Int
			Fee  own[of[int]]
			By   carriage
			Gone own[of[int]]
		}
		later struct {
			Added own[of[string]]
			By    *carriage
			Fee   own[of[int]]
			Sum   *big.Int
			Gone  Dropped `json:",omitzero"`
		}
	)
	if got, err := checkedFate(t, first{Sum: big.NewInt(9), By: 1}, new(later)); got != fits {
		t.Error(err)
	}
}
