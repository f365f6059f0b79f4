package frozen

import (
	"cmp"
	"testing"
)

func TestBugGobStructCannotBecomeAPointer(t *testing.T) {
	wantFate(t, fits, gobbed[of[of[int]]]{of[of[int]]{of[int]{1}}}, new(gobbed[of[*of[int]]]))
	wantFate(t, fits, gobbed[of[[4]byte]]{of[[4]byte]{[4]byte{1}}}, new(gobbed[of[*[4]byte]]))
	wantFate(t, fits, gobbed[of[[4]byte]]{}, new(gobbed[of[*[4]byte]]))
	wantFate(t, fits, gobbed[[]of[int]]{[]of[int]{{1}, {}}}, new(gobbed[[]*of[int]]))

	// The way back is open for all but a nil.
	wantFate(t, fits, gobbed[of[*of[int]]]{of[*of[int]]{&of[int]{1}}}, new(gobbed[of[of[int]]]))
	wantFate(t, fits, gobbed[of[*[4]byte]]{of[*[4]byte]{&[4]byte{}}}, new(gobbed[of[[4]byte]]))
	wantFate(t, added, gobbed[of[*of[int]]]{}, new(gobbed[of[of[int]]]))
}

// neverNil reads a nil as a pointer to zero.
type neverNil[T any] gobbed[of[*T]]

func (d *neverNil[T]) MarshalBinary() ([]byte, error) { return (*gobbed[of[*T]])(d).MarshalBinary() }

func (d *neverNil[T]) UnmarshalBinary(data []byte) error {
	err := (*gobbed[of[*T]])(d).UnmarshalBinary(data)
	d.V.V = cmp.Or(d.V.V, new(T))
	return err
}

func TestNilInABinaryStateDoesNotPassForAStructThatGainedAPointer(t *testing.T) {
	wantFate(t, lost, gobbed[of[*of[int]]]{}, new(neverNil[of[int]]))
	wantFate(t, lost, gobbed[of[*[4]byte]]{}, new(neverNil[[4]byte]))
}
