package memcluster_test

import "testing"

// A recovery makes a shipment forget two fees that its account has been charged. They are sent again
// in the other order, so each charge bears another number than before. Each must still be applied once.
func TestBugRecoveryRepeatsChangedMail(t *testing.T) {
	withFeeLoss(t, "shipment", func(f *feeLoss) {
		f.fee("first")
		f.fee("second")
		f.recover()
		f.fee("second")
		f.fee("first")
		if fees, charges := f.books(); fees != charges {
			t.Errorf("%d fees were charged %d times", fees, charges)
		}
		f.fee("new")
		skipped := f.skipParked()
		if fees, charges := f.books(); skipped != 2 || fees != 4 || charges != 4 {
			t.Errorf("after %d skips, %d fees were charged %d times", skipped, fees, charges)
		}
	})
}
