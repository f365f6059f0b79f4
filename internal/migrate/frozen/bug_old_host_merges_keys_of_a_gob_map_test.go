package frozen

import (
	"bytes"
	"fmt"
	"testing"
)

// A laneFee has no digest. Its key gains a field in each of two later releases.
type (
	laneFee     struct{ Cents, Currency int }
	portLane    struct{ Port int }
	carrierLane struct{ Port, Carrier int }
	foreignLane struct{ Port, Currency int }
)

func (f laneFee) Equal(other laneFee) bool     { return f == other }
func (f laneFee) MarshalText() ([]byte, error) { return fmt.Append(nil, f.Cents), nil }

func (l portLane) MarshalText() ([]byte, error)    { return fmt.Append(nil, l.Port), nil }
func (l carrierLane) MarshalText() ([]byte, error) { return fmt.Append(nil, l.Port, l.Carrier), nil }
func (l foreignLane) MarshalText() ([]byte, error) { return fmt.Append(nil, l.Port, l.Currency), nil }

// zipped is a gob that cannot be known for one, as when it is compressed.
type zipped[T any] gobbed[T]

func (p *zipped[T]) MarshalBinary() ([]byte, error) {
	form, err := (*gobbed[T])(p).MarshalBinary()
	return append(bytes.Repeat([]byte{0}, 2*maxGobHeader), form...), err
}

func (p *zipped[T]) UnmarshalBinary(form []byte) error {
	return (*gobbed[T])(p).UnmarshalBinary(form[2*maxGobHeader:])
}

func TestBugOldHostMergesKeysOfAGobMap(t *testing.T) {
	type (
		byPort     = map[portLane]laneFee
		byCarrier  = map[carrierLane]laneFee
		byCurrency = map[foreignLane]laneFee
	)
	fees := byCarrier{{1, 1}: {900, 1}, {1, 2}: {400, 1}}
	wantFate(t, added, gobbed[byCarrier]{fees}, new(gobbed[byPort]))
	wantFate(t, added, zipped[byCarrier]{fees}, new(zipped[byPort]))
	wantFate(t, added, gobbed[byCurrency]{byCurrency{{1, 1}: {900, 1}}}, new(gobbed[byPort]))

	wantFate(t, fits, gobbed[byCarrier]{byCarrier{{1, 0}: {900, 1}}}, new(gobbed[byPort]))
	wantFate(t, fits, gobbed[byPort]{byPort{{1}: {900, 1}}}, new(gobbed[byCarrier]))
	wantFate(t, fits, zipped[byPort]{byPort{{1}: {900, 1}}}, new(zipped[byCarrier]))
}
