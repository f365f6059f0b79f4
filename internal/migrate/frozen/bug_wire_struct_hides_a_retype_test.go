package frozen

import (
	"encoding/json"
	"testing"
)

// relay writes its field as that of a second struct, which may have other tags.
type relay[Wire ~struct{ V string } | ~struct {
	V string `json:",string"`
}] struct {
	note  string
	other string
}

func (r relay[Wire]) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Wire  Wire
		Other string
	}{Wire(struct{ V string }{r.note}), r.other})
}

func (r *relay[Wire]) UnmarshalJSON(data []byte) error {
	var read struct {
		Wire  Wire
		Other string
	}
	err := json.Unmarshal(data, &read)
	r.note, r.other = struct{ V string }(read.Wire).V, read.Other
	return err
}

func TestBugWireStructHidesTheOptionString(t *testing.T) {
	type (
		bare   = relay[struct{ V string }]
		quoted = relay[struct {
			V string `json:",string"`
		}]
	)
	for _, text := range []string{"", "42", `"42"`} {
		wantFate(t, lost, quoted{text, "42"}, new(bare))
	}
	wantFate(t, lost, bare{`"42"`, "42"}, new(quoted))
	wantFate(t, fits, own[of[string]]{of[string]{`"42"`}}, new(own[zeroless[Dropped]]))
	wantFate(t, fits, own[of[string]]{of[string]{`"42"`}}, new(of[string]))
}

func TestBugWireStructHidesARetypedString(t *testing.T) {
	type (
		texts = wired[int, *of[string]] // behind an unexported pointer, so that no string gets a mark
		blobs = wired[int, *of[[]byte]]
	)
	wantFate(t, lost, wired[int, string]{1, "42"}, new(wired[int, json.RawMessage]))
	wantFate(t, lost, texts{1, &of[string]{"HELD"}}, new(blobs))
	wantFate(t, lost, blobs{1, &of[[]byte]{[]byte{1}}}, new(texts))
	wantFate(t, fits, blobs{1, nil}, new(texts))
}

// capped is a wired whose second field has another name in Go, and the same in JSON.
type capped[B any] struct {
	maxItems int
	ceiling  B
}

func (c capped[B]) MarshalJSON() ([]byte, error) {
	return wired[int, B]{c.maxItems, c.ceiling}.MarshalJSON()
}

func (c *capped[B]) UnmarshalJSON(data []byte) error {
	var read wired[int, B]
	err := read.UnmarshalJSON(data)
	*c = capped[B]{read.maxItems, read.limit}
	return err
}

func TestBugWireStructHidesARenamedNil(t *testing.T) {
	wantFate(t, added, wired[int, *int]{1, nil}, new(capped[int]))
	wantFate(t, added, wired[int, omitting[*int]]{}, new(capped[omitting[int]]))
	wantFate(t, fits, wired[int, *int]{1, new(5)}, new(capped[int]))
	wantFate(t, fits, wired[int, *int]{1, nil}, new(capped[*int]))
}

// indexed has a cache, which is always nil when it is read.
type indexed struct {
	Cents int
	index *int `json:"-"`
}

func (i indexed) MarshalJSON() ([]byte, error) { return json.Marshal(struct{ Cents int }{i.Cents}) }

func (i *indexed) UnmarshalJSON(data []byte) error {
	var read struct{ Cents int }
	err := json.Unmarshal(data, &read)
	i.Cents = read.Cents
	return err
}

func TestCacheMayGoAsAFieldComes(t *testing.T) {
	wantFate(t, fits, indexed{9, new(1)}, new(struct{ Cents, Paid int }))
}

// heldWord is a number that is written as a word, which no mark can tell from base64.
type heldWord int

func (heldWord) MarshalText() ([]byte, error) { return []byte("HELD"), nil }
func (*heldWord) UnmarshalText([]byte) error  { return nil }

func TestMarshalersWordIsNotReadAsBytes(t *testing.T) {
	wantFate(t, lost, of[heldWord]{}, new(of[[]byte]))
	wantFate(t, fits, of[heldWord]{}, new(of[string]))
}
