//go:build openbugs

package values

import (
	"net"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugAddressKeepsItsLengthWithinMethods(t *testing.T) {
	type lease = wrapped[of[net.IP]]
	ByMethods(reflect.TypeFor[lease](), "first")
	codec, back := must.Get(For(reflect.TypeFor[lease]())), new(lease)
	saved := lease{of[net.IP]{net.IP{192, 0, 2, 1}}}
	if data, err := codec.Encode(nil, &saved); err == nil && codec.Decode(data, 0, back) == nil && !reflect.DeepEqual(*back, saved) {
		t.Errorf("four bytes come back as %#v", *back)
	}
}
