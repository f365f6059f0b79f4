package actor_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// Three releases of a label.
type (
	looseLabel struct{ To map[string]string }
	label      struct{ To struct{ City string } }
	flatLabel  struct{ To struct{ City, Flat string } }
)

func TestBugOldConvertTakesNewerMessage(t *testing.T) {
	kept := actor.Convert(func(old looseLabel) (l label, _ error) {
		l.To.City = old.To["City"] + old.To["Zip"]
		return l, nil
	})
	d := &depot{t: t, old: true}
	put(d, flatLabel{struct{ City, Flat string }{"Oslo", "4B"}})
	_, err := get[label](d, kept)
	wantNewer(t, "a new field", err)

	put(d, looseLabel{map[string]string{"City": "Oslo", "Zip": " 0150"}})
	if l, err := get[label](d, kept); err != nil || l.To.City != "Oslo 0150" {
		t.Errorf("the earlier form is read as %+v, %v", l, err)
	}
}

func TestBugAddedFieldMakesConvertedItemsUnreadable(t *testing.T) {
	type (
		onePhone struct {
			Phone string `json:",omitempty"`
		}
		phones      struct{ Phones []string }
		notedPhones struct {
			Phones []string
			Note   string
		}
	)
	d := &depot{t: t, old: true}
	put(d, phones{}, actor.Convert(func(old onePhone) (phones, error) { return phones{[]string{old.Phone}}, nil }))
	p, err := get[notedPhones](d, actor.Convert(func(old onePhone) (notedPhones, error) { return notedPhones{Phones: []string{old.Phone}}, nil }))
	if err != nil || p.Phones != nil {
		t.Errorf("it is read as %+v, %v", p, err)
	}
}
