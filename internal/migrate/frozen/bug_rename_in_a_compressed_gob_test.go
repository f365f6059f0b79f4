package frozen

import (
	"bytes"
	"compress/flate"
	"encoding/gob"
	"errors"
	"testing"
)

type deflated[T any] struct{ V T }

func (d *deflated[T]) MarshalBinary() ([]byte, error) {
	var form bytes.Buffer
	w, _ := flate.NewWriter(&form, flate.BestCompression)
	err := errors.Join(gob.NewEncoder(w).Encode(&d.V), w.Close())
	return form.Bytes(), err
}

func (d *deflated[T]) UnmarshalBinary(form []byte) error {
	return gob.NewDecoder(flate.NewReader(bytes.NewReader(form))).Decode(&d.V)
}

// The name grows by as many bytes as some fee takes. Which one depends on the numbers that gob has given its types.
func TestBugRenameInACompressedGobLosesAnAmount(t *testing.T) {
	type (
		first struct {
			Visits int
			Fee    laneFee `json:"fee"`
		}
		later struct {
			Visits  int
			FeeOwed laneFee `json:"fee"`
		}
	)
	for cents := 9; cents < 1e18; cents *= 10 {
		stored := first{1, laneFee{Cents: cents}}
		if got, _ := checkedFateOf(savedAt10(t, deflated[first]{stored}), new(deflated[later])); got == fits {
			t.Errorf("in a compressed gob, a fee of %d is read as 0", cents)
		}
		if got, _ := checkedFateOf(savedAt10(t, enciphered[gobbed[first]]{gobbed[first]{stored}}), new(enciphered[gobbed[later]])); got == fits {
			t.Errorf("in an encrypted gob, a fee of %d is read as 0", cents)
		}
	}
}
