package values

import (
	"encoding/json"
	"net"
	"reflect"
	"slices"
	"strings"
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

type peerTable struct {
	First  net.IP
	Spare  *net.IP
	ByName map[string][2]net.IP
}

// packedPeers has a binary form, and routeWord is a word.
type (
	packedPeers struct{ All []net.IP }
	routeWord   struct{ from, to net.IP }
)

func (p packedPeers) MarshalBinary() ([]byte, error)  { return json.Marshal(p.All) }
func (p *packedPeers) UnmarshalBinary(b []byte) error { return json.Unmarshal(b, &p.All) }

func (r routeWord) MarshalText() ([]byte, error) {
	return []byte(r.from.String() + ">" + r.to.String()), nil
}

func (r *routeWord) UnmarshalText(b []byte) error {
	from, to, _ := strings.Cut(string(b), ">")
	*r = routeWord{net.ParseIP(from), net.ParseIP(to)}
	return nil
}

func TestEachAddressWithinALeafKeepsItsLength(t *testing.T) {
	ByMethods(reflect.TypeFor[wrapped[peerTable]](), "first")
	ByMethods(reflect.TypeFor[packedPeers](), "first")
	short, long, other, six := net.IP{192, 0, 2, 1}, net.IPv4(192, 0, 2, 1), net.IP{10, 0, 0, 1}, net.ParseIP("2001:db8::1")
	for _, saved := range []any{
		&wrapped[peerTable]{peerTable{long, &short, map[string][2]net.IP{"a": {short, long}, "b": {long, six}, "c": {other, short}}}},
		&wrapped[peerTable]{peerTable{First: long}},
		&routeWord{long, short},
		&packedPeers{[]net.IP{short, six, other}},
		&packedPeers{[]net.IP{long}},
	} {
		typ := reflect.TypeOf(saved).Elem()
		codec, back := must.Get(ForState(typ)), reflect.New(typ).Interface()
		if err := codec.Decode(must.Get(codec.Encode(nil, saved)), 0, back); err != nil || !reflect.DeepEqual(back, saved) {
			t.Errorf("%#v comes back as %#v, %v", saved, back, err)
		}
	}
}

// mixedPeers saves addresses of both lengths in a binary form, and reads them.
func mixedPeers(t *testing.T) (saved, back packedPeers) {
	ByMethods(reflect.TypeFor[packedPeers](), "first")
	saved.All = []net.IP{net.IPv4(192, 0, 2, 1), {10, 0, 0, 1}}
	codec := must.Get(ForState(reflect.TypeFor[packedPeers]()))
	data, err := codec.Encode(nil, &saved)
	if err == nil {
		err = codec.Decode(data, 0, &back)
	}
	if err != nil {
		t.Fatal(err)
	}
	return saved, back
}

// A program that makes only one length still gets the other, from a value that an earlier release saved.
func TestBinaryFormTakesAddressesOfBothLengths(t *testing.T) {
	if saved, back := mixedPeers(t); !reflect.DeepEqual(saved, back) {
		t.Errorf("%#v comes back as %#v", saved, back)
	}
}

func TestVersion12GetsMixedAddressesWithoutTheirLengths(t *testing.T) {
	ByMethods(reflect.TypeFor[packedPeers](), "first")
	type routes struct {
		Raw    []byte
		Tables []packedPeers
		Note   string
	}
	short, long := net.IP{10, 0, 0, 1}, net.IPv4(10, 0, 0, 1)
	with := func(second net.IP) *routes {
		mixed := packedPeers{[]net.IP{long, second}}
		return &routes{mixedHeadEnd, []packedPeers{mixed, {[]net.IP{short}}, mixed}, strings.Repeat("n", largeFields)}
	}
	codec := must.Get(For(reflect.TypeFor[routes]()))
	for _, shown := range [][]byte{nil, must.Get(json.Marshal(with(long)))} {
		mixed, uniform := must.Get(codec.Encode(shown, with(short))), must.Get(codec.Encode(shown, with(long)))
		if slices.Equal(mixed, uniform) || !slices.Equal(AsVersion12(mixed), uniform) {
			t.Errorf("version 12 gets %q, and not %q", AsVersion12(mixed), uniform)
		}
		if !slices.Equal(AsVersion12(uniform), uniform) {
			t.Errorf("a value without mixed addresses has become %q", AsVersion12(uniform))
		}
	}
}
