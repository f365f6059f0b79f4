package frozen

import "testing"

// shortLengthFirst begins its form with a length of one byte.
type shortLengthFirst[V any] struct{ V V }

func (l *shortLengthFirst[V]) MarshalBinary() ([]byte, error) {
	form, err := (*handwritten[V])(l).MarshalBinary()
	return append([]byte{byte(len(form))}, form...), err
}

func (l *shortLengthFirst[V]) UnmarshalBinary(form []byte) error {
	return (*handwritten[V])(l).UnmarshalBinary(form[1:])
}

func TestBugInsertedFieldAfterAShortLength(t *testing.T) {
	var read shortLengthFirst[feeInTheMiddle]
	if got, _ := checkedFate(t, shortLengthFirst[toll]{toll{Owed: 9}}, &read); got == fits {
		t.Errorf("a fee is made up: %+v", read.V)
	}
}
