package frozen

import (
	"math/big"
	"regexp"
	"testing"
)

func TestBugNilRatIsReadAsZero(t *testing.T) {
	everywhere[zeroless[big.Rat]](t, added, zeroless[*big.Rat]{})
	everywhere[zeroless[big.Float]](t, added, zeroless[*big.Float]{})
	everywhere[zeroless[regexp.Regexp]](t, added, zeroless[*regexp.Regexp]{})
	everywhere[zeroless[big.Rat]](t, added, zeroless[maybe]{})
	wantFate(t, added, hiding[*big.Rat]{}, new(hiding[big.Rat]))
	wantFate(t, fits, zeroless[*big.Rat]{big.NewRat(1, 3)}, new(zeroless[big.Rat]))
}
