//go:build openbugs

package frozen

import "testing"

// hold is a number that is written as a word, so no value holds that word.
type hold int

func (hold) MarshalJSON() ([]byte, error) { return []byte(`"HELD"`), nil }

func (h *hold) UnmarshalJSON([]byte) error {
	*h = 1
	return nil
}

// A word may also be base64. With no mark on it, a release that makes its field a []byte reads it as other bytes.
func TestBugUnmarkedStringIsRetyped(t *testing.T) {
	marshaled, err := Encode(of[hold]{1})
	if err != nil {
		t.Fatal(err)
	}
	for name, stored := range map[string][]byte{"before there were marks": []byte(`{"V":"HELD"}`), "by a marshaler": marshaled} {
		var retyped of[[]byte]
		if Decode(stored, &retyped) == nil && string(retyped.V) != "HELD" {
			t.Errorf("a word that was stored %s is read as the bytes %x", name, retyped.V)
		}
	}
}

// Likewise, a binary form from before there were digests is misread by a release that has changed the form.
func TestBugUnmarkedFormIsMisread(t *testing.T) {
	stored, _ := (&books{900, 7}).MarshalBinary()
	var read booksSwapped
	if DecodeState(stored, &read) == nil && read.owed != 900 {
		t.Errorf("900 owed, stored before there were digests, is read as %d", read.owed)
	}
}
