package frozen

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

func TestBugGrownGobHidesALostField(t *testing.T) {
	taxed := gobbed[of[money.Gross]]{of[money.Gross]{money.NewGross(900, 180)}}
	if got, _ := fate(t, taxed, new(gobbed[ownedBy[money.Net, [16]byte]])); got == fits {
		t.Error("a stored tax is dropped without an error")
	}
}
