package frozen

import "testing"

type haulier struct{ Code byte }

var hauliers = []*haulier{nil, {1}}

// Three releases of a haul. Its haulier points into the table, and is stored as its code.
type (
	bareHaul struct{ Cents byte }
	haul     struct {
		Haulier *haulier
		Cents   byte
	}
	haulOfPallets struct {
		Haulier        *haulier
		Cents, Pallets byte
	}
	hauledLater haul // has its haulier at the end of its form
)

func (h *haulier) code() byte {
	if h == nil {
		return 0
	}
	return h.Code
}

func (h *bareHaul) form() []byte      { return []byte{h.Cents} }
func (h *hauledLater) form() []byte   { return []byte{h.Cents, h.Haulier.code()} }
func (h *haul) form() []byte          { return []byte{h.Haulier.code(), h.Cents} }
func (h *haulOfPallets) form() []byte { return []byte{h.Haulier.code(), h.Cents, h.Pallets} }

func (h *bareHaul) read(form []byte)    { h.Cents = form[0] }
func (h *hauledLater) read(form []byte) { *h = hauledLater{hauliers[form[1]], form[0]} }
func (h *haul) read(form []byte)        { *h = haul{hauliers[form[0]], form[1]} }

func (h *haulOfPallets) read(form []byte) {
	*h = haulOfPallets{hauliers[form[0]], form[1], append(form, 0)[2]}
}

func TestBugPointerIntoATablePassesForANewField(t *testing.T) {
	state := &handwritten[haul]{haul{hauliers[1], 9}}
	for _, version := range []int{8, 9, 10} {
		data, err := EncodeStateStamped(state)
		if err == nil {
			err = DecodeState(WithHiddenFields(data, state, version, func() {}), new(handwritten[haulOfPallets]))
		}
		if err != nil {
			t.Errorf("with the stamp of version %d: %v", version, err)
		}
	}
}

func TestBugOldHostErasesAPointerIntoATable(t *testing.T) {
	wantFateFromVersion9(t, added, handwritten[hauledLater]{hauledLater{hauliers[1], 9}}, new(handwritten[bareHaul]))
	wantFate(t, fits, handwritten[tabledHaul]{tabledHaul{9, hauliers[1]}}, new(handwritten[bareHaul]))
}

// A tabledHaul's haulier is no part of its form.
type tabledHaul struct {
	Cents   byte
	haulier *haulier
}

func (h *tabledHaul) form() []byte     { return []byte{h.Cents} }
func (h *tabledHaul) read(form []byte) { *h = tabledHaul{form[0], hauliers[1]} }
