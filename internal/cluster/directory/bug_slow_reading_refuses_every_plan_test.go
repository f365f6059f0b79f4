package directory

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestBugSlowReadingRefusesEveryPlan(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		m.donor.hideManifest()
		m.donor.surveyor.take = func(inv *inventory) error {
			time.Sleep(10 * time.Second)
			return m.donor.takeInventory(inv)
		}
		_, err := m.keeper.Recover(m.Context(), api.Recover{})
		m.mustFail(err, api.CodeUnavailable)
		time.Sleep(time.Minute)
		_, err = m.keeper.Recover(m.Context(), api.Recover{})
		m.must(err)
	})
}
