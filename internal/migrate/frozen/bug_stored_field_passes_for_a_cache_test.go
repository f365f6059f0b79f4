package frozen

import "testing"

// A crossing is stored as its two ports. A later release writes them in the order in which they are visited.
type (
	ports    struct{ Low, High byte }
	crossing struct {
		ports
		Back bool `json:"-"`
	}
)

func (p *ports) form() []byte        { return []byte{p.Low, p.High} }
func (p *ports) read(form []byte)    { *p = ports{min(form[0], form[1]), max(form[0], form[1])} }
func (r *crossing) read(form []byte) { r.ports.read(form); r.Back = form[0] > form[1] }

func (r *crossing) form() []byte {
	if r.Back {
		return []byte{r.High, r.Low}
	}
	return r.ports.form()
}

func TestBugStoredFieldPassesForACache(t *testing.T) {
	for what, c := range map[string][2]any{
		"a spare bit within a cipher": {enciphered[insuredStatus]{insuredStatus{true, 2}}, new(enciphered[paidStatus])},
		"the order of a form":         {handwritten[crossing]{crossing{ports{1, 2}, true}}, new(handwritten[ports])},
	} {
		if got, _ := checkedFate(t, c[0], c[1]); got == fits {
			t.Errorf("an old host drops %s", what)
		}
	}
}
