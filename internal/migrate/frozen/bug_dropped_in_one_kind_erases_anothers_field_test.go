package frozen

import (
	"encoding/json"
	"testing"
)

type (
	droppedRate struct {
		Fee  int
		Rate Dropped `json:",omitzero"`
	}
	withRate    struct{ Fee, Rate int }
	withoutRate struct{ Fee int }
)

// twoKinds has JSON methods around two interfaces.
type twoKinds[A, B any] struct{ Kinds [2]any }

func (k twoKinds[A, B]) MarshalJSON() ([]byte, error) { return json.Marshal(k.Kinds) }

func (k *twoKinds[A, B]) UnmarshalJSON(data []byte) error {
	var (
		a A
		b B
	)
	err := json.Unmarshal(data, &[2]any{&a, &b})
	k.Kinds = [2]any{a, b}
	return err
}

// A feeInCents writes a member of another name than its field's.
type feeInCents struct{ Cents int }

func (f feeInCents) MarshalJSON() ([]byte, error) { return json.Marshal(withoutRate{f.Cents}) }

func (f *feeInCents) UnmarshalJSON(data []byte) error {
	var w withoutRate
	err := json.Unmarshal(data, &w)
	f.Cents = w.Fee
	return err
}

func TestBugDroppedInOneKindErasesAnothersField(t *testing.T) {
	both := twoKinds[withRate, withRate]{[2]any{withRate{9, 3}, withRate{9, 4}}}
	wantFate(t, added, both, new(twoKinds[droppedRate, withoutRate]))
	wantFate(t, added, both, new(twoKinds[droppedRate, feeInCents]))
}
