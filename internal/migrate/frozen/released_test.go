package frozen

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"
)

type (
	releasedGrade int
	releasedFee   struct{ cents int }
	releasedForm  struct {
		Name   string
		Limit  *int            `json:",omitempty"`
		Grade  releasedGrade   `json:",omitempty"`
		Label  []byte          `json:"label"`
		Extra  json.RawMessage `json:",omitempty"`
		Due    time.Time
		Total  *big.Int
		ByPort map[string]float64
	}
	releasedWithFee struct {
		releasedForm
		Fees []releasedFee
	}
	releasedGob releasedForm
)

func (g releasedGrade) MarshalText() ([]byte, error) { return fmt.Append(nil, "grade-", int(g)), nil }
func (g *releasedGrade) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "grade-%d", (*int)(g))
	return err
}

func (f releasedFee) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, `{"cents":%d,"euros":%d}`, f.cents, f.cents/100), nil
}

func (f *releasedFee) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, &struct{ Cents *int }{&f.cents})
}

func (g releasedGob) MarshalBinary() ([]byte, error) {
	var form bytes.Buffer
	err := gob.NewEncoder(&form).Encode(releasedForm(g))
	return form.Bytes(), err
}

func (g *releasedGob) UnmarshalBinary(form []byte) error {
	return gob.NewDecoder(bytes.NewReader(form)).Decode((*releasedForm)(g))
}

func releasedValues() []any {
	form := releasedForm{"HELD", new(3), 0, []byte("box"), []byte(`{"to": "a & b"}`), time.Unix(1.8e9, 5).In(time.FixedZone("", 5*3600+780)), big.NewInt(9), map[string]float64{"osl": 0.1}}
	return []any{&releasedForm{}, &form, &releasedWithFee{form, []releasedFee{{900}, {0}}}, new(releasedGob(form))}
}

// Each line of the file is a cluster version, the index of a value, and what the release of version 10 stored for that as a state.
func TestReleasedValuesAreRead(t *testing.T) {
	lines, err := os.ReadFile("testdata/released.txt")
	if err != nil || len(lines) == 0 {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(lines)) {
		parts := strings.SplitN(strings.TrimSpace(line), " ", 3)
		version, _ := strconv.Atoi(parts[0])
		index, _ := strconv.Atoi(parts[1])
		released, _ := strconv.Unquote(parts[2])
		want := releasedValues()[index]
		read := reflect.New(reflect.TypeOf(want).Elem()).Interface()
		if err := DecodeState([]byte(released), read); err != nil || !Equal(read, want) || version >= 7 && !reflect.DeepEqual(read, want) {
			t.Errorf("value %d of version %d is read as %+v, %v", index, version, read, err)
		}
		// A gob's bytes depend on the types that its process has met before.
		if _, isGob := want.(*releasedGob); !isGob {
			if written, err := EncodeAsVersion(version, want, true, nil); string(written) != released {
				t.Errorf("value %d of version %d is written as %q, %v", index, version, written, err)
			}
		}
	}
}
