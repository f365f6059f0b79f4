package frozen

import (
	"math/big"
	"reflect"
	"testing"
)

// checkedFate is what a program that has declared nothing makes of a value from cluster versions 8 to 10 alike. Its writer must be able to read it.
func checkedFate(t *testing.T, value, into any) (int, error) {
	t.Helper()
	from8, from9, from10 := saved(t, value)
	got, err := checkedFateOf(from10, into)
	for i, data := range [][]byte{from8, from9} {
		if earlier, why := checkedFateOf(data, reflect.New(reflect.TypeOf(into).Elem()).Interface()); earlier != got {
			t.Errorf("%#v as a %T fares as %d (%v), but from version %d as %d (%v)", value, into, got, err, 8+i, earlier, why)
		}
	}
	return got, err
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
