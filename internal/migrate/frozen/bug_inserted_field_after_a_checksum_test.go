package frozen

import (
	"encoding/binary"
	"testing"
)

// lengthFirst begins its form with a magic number and a length.
type lengthFirst[V any] struct{ V V }

func (l *lengthFirst[V]) MarshalBinary() ([]byte, error) {
	form, err := (*handwritten[V])(l).MarshalBinary()
	return append(binary.LittleEndian.AppendUint32([]byte("kh"), uint32(len(form))), form...), err
}

func (l *lengthFirst[V]) UnmarshalBinary(form []byte) error {
	return (*handwritten[V])(l).UnmarshalBinary(form[6:])
}

func TestBugInsertedFieldAfterAChecksum(t *testing.T) {
	wantFate(t, added, checksumFirst[toll]{toll{Owed: 9}}, new(checksumFirst[feeInTheMiddle]))
	wantFate(t, added, lengthFirst[toll]{toll{Owed: 9}}, new(lengthFirst[feeInTheMiddle]))
	for owed := range byte(5) {
		for _, note := range []string{"", "\x03", "paid"} {
			faresAfterASum[feeAtTheEnd](t, toll{owed, note})
			faresAfterASum[feeInVersion2](t, toll{owed, note})
			faresAfterASum[taggedFee](t, toll{owed, note})
			faresAfterASum[tollAndVersion](t, toll{owed, note})
		}
	}
}

func faresAfterASum[V any](t *testing.T, stored toll) {
	t.Helper()
	wantFate(t, fits, checksumFirst[toll]{stored}, new(checksumFirst[V]))
	wantFate(t, fits, lengthFirst[toll]{stored}, new(lengthFirst[V]))
}
