package frozen

import "testing"

// shortForm reads its own byte, and passes over any that follow.
type shortForm struct{ Owed byte }

func (s *shortForm) MarshalBinary() ([]byte, error)    { return []byte{s.Owed}, nil }
func (s *shortForm) UnmarshalBinary(form []byte) error { s.Owed = form[0]; return nil }

// longForm has gained a fee, which is 3 where the form ends before it.
type longForm struct{ Owed, Fee byte }

func (l *longForm) MarshalBinary() ([]byte, error) { return []byte{l.Owed, l.Fee}, nil }

func (l *longForm) UnmarshalBinary(form []byte) error {
	form = append(form, 3)
	*l = longForm{form[0], form[1]}
	return nil
}

// sparingForm leaves a zero out.
type sparingForm longForm

func (s *sparingForm) MarshalBinary() ([]byte, error) {
	return []byte{s.Owed, s.Fee}[:1+min(s.Fee, 1)], nil
}

func (s *sparingForm) UnmarshalBinary(form []byte) error {
	return (*longForm)(s).UnmarshalBinary(append(form, 0))
}

func TestBugOldHostErasesAZeroAtTheEndOfAForm(t *testing.T) {
	type fields longForm
	wantFate(t, added, longForm{9, 0}, new(shortForm))
	wantFate(t, fits, sparingForm{9, 0}, new(shortForm))
	wantFate(t, fits, shortForm{9}, new(longForm))
	wantFate(t, fits, gobbed[fields]{fields{Owed: 9}}, new(gobbed[struct{ Owed byte }]))
}
