package frozen

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
)

// coded is of very many kinds, and one of them has no cents.
type coded struct {
	Kind  int `json:"kind"`
	Cents int `json:"cents,omitempty"`
}

func (c *coded) UnmarshalJSON(data []byte) error {
	type plain coded
	var head struct{ Kind int }
	if err := json.Unmarshal(data, &head); err != nil || head.Kind == 999 {
		c.Kind = head.Kind
		return err
	}
	return json.Unmarshal(data, (*plain)(c))
}

// A member that has had many values may still name the kind of its element.
func TestBugManyKindsHideAField(t *testing.T) {
	stored := "[" + numbered(`{"kind":%d,"cents":0}`, 128) + `,{"kind":999,"cents":0}]`
	if Decode([]byte(stored), new(own[[]coded])) == nil {
		t.Error("a zero that a later release stored is dropped")
	}
}

// headed says its kind in an object of its own.
type headed struct {
	Head  struct{ Kind int }
	Cents int `json:"cents,omitempty"`
}

func (h *headed) UnmarshalJSON(data []byte) error {
	type plain headed
	var head struct{ Head struct{ Kind int } }
	if err := json.Unmarshal(data, &head); err != nil || head.Head.Kind == 999 {
		h.Head = head.Head
		return err
	}
	return json.Unmarshal(data, (*plain)(h))
}

// picky takes no note but the empty one and one other, so its elements must be asked about one by one.
type picky struct {
	ID   int
	Note string `json:"note,omitempty"`
}

func (p *picky) UnmarshalJSON(data []byte) error {
	type plain picky
	if err := json.Unmarshal(data, (*plain)(p)); err != nil || p.Note == "" || p.Note == "held" {
		return err
	}
	return errors.New("no such note")
}

func TestNoElementVouchesForAnother(t *testing.T) {
	kinds := numbered(`{"kind":%d,"cents":0}`, 128)
	for _, decode := range []func([]byte, any) error{Decode, DecodeRequest} {
		wantError(t, "many kinds", decode([]byte("["+kinds+"]"), new(own[[]coded])), "")
		wantError(t, "a fee in one more", decode([]byte("["+kinds+`,{"kind":999,"cents":900}]`), new(own[[]coded])), `"cents"`)
		wantError(t, "a kind that lies deeper", decode([]byte(`[{"Head":{"Kind":1},"cents":0},{"Head":{"Kind":999},"cents":0}]`), new(own[[]headed])), `"cents"`)
		wantError(t, "one by one", decode([]byte("["+numbered(`{"ID":%d,"note":""}`, 2000)+"]"), new(own[[]picky])), "")
	}
	large := `{"N":100,"Scan":"` + strings.Repeat("x", 1<<19) + `","Fees":[`
	wantError(t, "a list that cannot be cut down", Decode([]byte(large+numbered(`{"kind":%d,"cents":0}`, 99)+`,{"kind":999,"cents":0}]}`), new(counted[coded])), `"cents"`)
	wantError(t, "an enum that one element has", Decode([]byte(large+numbered(`{"ID":%d,"note":""}`, 99)+`,{"ID":1,"note":"held"}]}`), new(counted[picky])), "")
	wantError(t, "what cannot be checked", Decode([]byte(large+numbered(`{"ID":%d,"note":""}`, 100)+"]}"), new(counted[picky])), "too many to check")
}
