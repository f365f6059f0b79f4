//go:build openbugs

package schema

import (
	"encoding/json"
	"testing"
)

// A billWithATariffOfItsOwn embeds a new struct with a lock, and that has the package's map.
type billWithATariffOfItsOwn struct {
	*lockedTariff
	lines []int
}

func (b *billWithATariffOfItsOwn) MarshalJSON() ([]byte, error) { return json.Marshal(b.lines) }

func (b *billWithATariffOfItsOwn) UnmarshalJSON(data []byte) error {
	b.lockedTariff = &lockedTariff{rates: packageTariff.rates}
	return json.Unmarshal(data, &b.lines)
}

func TestBugSaveEntersAMapInAnEmbeddedLock(t *testing.T) {
	leavesTableAlone(t, &of[billWithATariffOfItsOwn]{billWithATariffOfItsOwn{&lockedTariff{rates: packageTariff.rates}, []int{1}}}, fillTariff(t))
}
