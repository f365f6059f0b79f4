package frozen

import (
	"encoding/json"
	"testing"
)

// A fare is JSON behind a version. In the next release it has a currency, which is left out if it is empty.
type (
	fare struct {
		Cents int
		Port  string
	}
	fareInEuros struct {
		Cents    int
		Currency string `json:",omitzero"`
		Port     string
	}
)

func versionedJSON(v any) []byte {
	data, _ := json.Marshal(v)
	return append([]byte{1}, data...)
}

func (f *fare) form() []byte        { return versionedJSON(f) }
func (f *fareInEuros) form() []byte { return versionedJSON(f) }
func (f *fare) read(form []byte)    { _ = json.Unmarshal(form[1:], f) }

func (f *fareInEuros) read(form []byte) {
	f.Currency = "EUR"
	_ = json.Unmarshal(form[1:], f)
}

func TestBugGainedDefaultIsRefusedDespiteItsTag(t *testing.T) {
	wantFate(t, fits, handwritten[fare]{fare{500, "Oslo"}}, new(handwritten[fareInEuros]))
}
