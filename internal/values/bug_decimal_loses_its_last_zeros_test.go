//go:build openbugs

package values

import (
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugDecimalLosesItsLastZeros(t *testing.T) {
	type price = of[trimmedDecimal]
	codec, saved, back := must.Get(For(reflect.TypeFor[price]())), price{trimmedDecimal{150, -2}}, new(price)
	must.Do(t, codec.Decode(must.Get(codec.Encode(nil, &saved)), 0, back))
	if *back != saved {
		t.Errorf("1.50 comes back as %v", *back)
	}
}
