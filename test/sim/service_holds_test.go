package sim

import (
	"fmt"
	"testing"
)

// Each debit must still be paid once, and none may leave under a hold.
func TestPaymentsAreHeldAndPacedUnderFaults(t *testing.T) {
	for seed := uint64(1); seed <= 8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenario := Draw(seed)
			scenario.HoldsPayments, scenario.PaymentRate = true, 20
			play(t, scenario)
		})
	}
}
