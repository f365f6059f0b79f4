package clientjson

import (
	"reflect"
	"testing"
)

func TestDecodedSizeCountsWhatIsMadeRoomFor(t *testing.T) {
	size := int(reflect.TypeFor[fee]().Size())
	for _, c := range []struct {
		typ  any
		data string
		want int
	}{
		{fee{}, `{"Cents":[1,2,3]}`, 0},
		{of[[]fee]{}, `{"V":[{},0,{"Cents":1,"note":"a,[\",b"}],"x":1}`, 3 * size},
		{map[int8]int8{}, `{"1":1,"2":2}`, 4},
		{of[any]{}, `{"V":[1,{"a":1,"b":2}]}`, 5 * treeValue},
		{[]fee{}, `]]}[,"\`, 2 * size},
	} {
		if got := DecodedSize(reflect.TypeOf(c.typ), []byte(c.data)); got != c.want {
			t.Errorf("%s as a %T: got %d, want %d", c.data, c.typ, got, c.want)
		}
	}
}
