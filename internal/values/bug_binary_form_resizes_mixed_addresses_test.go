//go:build openbugs

package values

import (
	"reflect"
	"testing"
)

func TestBugBinaryFormKeepsAddressesOfBothLengths(t *testing.T) {
	if saved, back := mixedPeers(t); !reflect.DeepEqual(saved, back) {
		t.Errorf("an address has changed its length: %#v", back)
	}
}
