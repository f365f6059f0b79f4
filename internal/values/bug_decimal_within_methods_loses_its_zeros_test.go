//go:build openbugs

package values

import (
	"bytes"
	"reflect"
	"testing"
)

// sealedPrice stands for a cipher. Its methods write the same for 1.50 as for 1.5.
type sealedPrice struct{ Is trimmedDecimal }

func (p sealedPrice) MarshalJSON() ([]byte, error)  { return p.Is.MarshalText() }
func (p *sealedPrice) UnmarshalJSON(b []byte) error { return p.Is.UnmarshalText(b) }

// Methods may encrypt, so nothing of the plain value is stored beside what they write. No reader can then be right for both.
func TestBugDecimalWithinMethodsLosesItsZeros(t *testing.T) {
	ByMethods(reflect.TypeFor[sealedPrice](), "first")
	saved := sealedPrice{trimmedDecimal{150, -2}}
	back, padded := comesBack(t, saved)
	if _, trimmed := comesBack(t, sealedPrice{trimmedDecimal{15, -1}}); !bytes.Equal(padded, trimmed) {
		t.Fatalf("the two pasts differ: %q and %q", padded, trimmed)
	} else if !back.Is.Equal(saved.Is) {
		t.Fatalf("the amount has changed to %v", back.Is)
	} else if back != saved {
		t.Errorf("1.50 comes back as %v", back.Is)
	}
}
