package frozen

import "testing"

// An insuredStatus is a paidStatus with a class of insurance, in spare bits.
type (
	paidStatus    struct{ Paid bool }
	insuredStatus struct {
		Paid    bool
		Insured uint8 `json:"-"`
	}
)

func (s paidStatus) MarshalBinary() ([]byte, error)     { return []byte{byte(bitIf(s.Paid, 1))}, nil }
func (s *paidStatus) UnmarshalBinary(form []byte) error { s.Paid = form[0]&1 != 0; return nil }

func (s insuredStatus) MarshalBinary() ([]byte, error) {
	return []byte{byte(bitIf(s.Paid, 1)) | s.Insured<<1}, nil
}

func (s *insuredStatus) UnmarshalBinary(form []byte) error {
	s.Paid, s.Insured = form[0]&1 != 0, form[0]>>1
	return nil
}

func TestBugOldHostErasesABitWithinAGob(t *testing.T) {
	wantFate(t, added, gobbed[of[insuredStatus]]{of[insuredStatus]{insuredStatus{true, 2}}}, new(gobbed[of[paidStatus]]))
	wantFate(t, fits, gobbed[of[insuredStatus]]{of[insuredStatus]{insuredStatus{Paid: true}}}, new(gobbed[of[paidStatus]]))
}
