package schema

import (
	"reflect"
	"testing"
)

func TestBugWidenedUint8ListStopsItsActor(t *testing.T) {
	type (
		status      uint8
		scan[T any] struct {
			Before []T
			Photo  []byte
			ByPort map[string]*[]T
		}
	)
	data, err := EncodeStamped(scan[status]{[]status{1, 255}, []byte("x"), map[string]*[]status{"a": {}, "b": {7}, "c": nil}})
	want := scan[int]{[]int{1, 255}, []byte("x"), map[string]*[]int{"a": {}, "b": {7}, "c": nil}}
	var got scan[int]
	if wantError(t, "saving", err, ""); Decode(data, &got) != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %v, with the error %v", got, Decode(data, new(scan[int])))
	}
	wantFate(t, fits, want, new(scan[status]))
	type beside[T any] struct {
		Note  own[scan[status]]
		Codes []T
		Name  own[of[string]]
	}
	wantFate(t, fits, beside[status]{own[scan[status]]{scan[status]{Photo: []byte("x")}}, []status{1}, own[of[string]]{of[string]{"n"}}}, new(beside[int]))
	wantFate(t, lost, of[[]int]{[]int{256}}, new(of[[]status]))
	wantFate(t, lost, of[[]status]{[]status{255}}, new(of[[]int8]))
	wantFate(t, lost, of[string]{"AQ=="}, new(of[[]int]))
}
