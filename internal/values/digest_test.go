package values

import (
	"encoding/json"
	"net/netip"
	"testing"
	"time"
)

func digestOf[T any](t *testing.T, body string) [16]byte {
	t.Helper()
	var m T
	if err := json.Unmarshal([]byte(body), &m); err != nil {
		t.Fatal(err)
	}
	sum, err := codecOf(t, m).Digest(&m)
	if err != nil {
		t.Fatal(err)
	}
	return sum
}

func TestDigestOutlivesFreeChanges(t *testing.T) {
	type (
		first struct {
			Cents int32
			Lines []struct{ Kind string }
			Limit *int
			By    map[string]int
			Port  string
			Extra json.RawMessage
		}
		later struct {
			Peer  netip.Addr
			Stage *stage
			Rate  json.Number
			Due   time.Time
			Note  json.RawMessage
			*More
			Extra json.RawMessage
			Port  port
			By    map[string]int
			Limit *int
			Lines []struct {
				Grams int
				Kind  string
			}
			Cents *float64
		}
	)
	was := digestOf[first](t, `{"Cents":900,"Lines":[{"Kind":"toll"}],"By":{"a":1,"b":2},"Port":"OSL","Extra":{"a":[{"x":"<","y":9007199254740993}],"b":2}}`)
	const same = `{"Cents":900,"By":{"b":2,"a":1},"Lines":[{"Grams":0,"Kind":"toll"}],"Port":"osl","Extra":{"b":2, "a":[{"y":9007199254740993,"x":"\u003c"}]},`
	for more, alike := range map[string]bool{
		`"Peer":"","Stage":null,"Due":"0001-01-01T00:00:00Z","Limit":null,"Rate":0,"Note":null,"W":0`: true,
		`"Cents":901`: false, `"Limit":0`: false, `"Stage":"loaded"`: false, `"Rate":1`: false, `"W":1`: false, `"Port":"BGO"`: false, `"Lines":[]`: false,
		`"Extra":{"a":[{"x":"<","y":9007199254740992}],"b":2}`: false,
	} {
		if (digestOf[later](t, same+more+"}") == was) != alike {
			t.Errorf("with %s, want the same digest: %v", more, alike)
		}
	}
}

func TestDigestOutlivesARenumberedEnum(t *testing.T) {
	defer func(was []string) { stages = was }(stages)
	digests := func(name string) [2][16]byte {
		return [2][16]byte{digestOf[of[stage]](t, `{"V":"`+name+`"}`), digestOf[of[[1]stage]](t, `{"V":["`+name+`"]}`)}
	}
	booked, loaded := digests("booked"), digests("loaded")
	stages = []string{"loaded", "booked"}
	if digests("booked") != booked || digests("loaded") != loaded || booked[0] == loaded[0] || booked[1] == loaded[1] {
		t.Error("the digest goes by the number, and not by the name")
	}
}

func TestDigestsAreNotComparedAcrossAFloatThatRounds(t *testing.T) {
	for _, c := range []struct {
		first, later any
		same         bool
	}{
		{of[int32]{}, two[uint64, string]{}, true},
		{of[float32]{}, two[float32, string]{}, true},
		{of[float32]{}, of[float64]{}, false},
		{of[float64]{}, of[float32]{}, false},
		{of[float64]{}, of[int64]{}, false},
		{of[int64]{}, of[float64]{1 << 24}, true},
		{of[int64]{}, of[float64]{1 << 53}, false},
		{of[int64]{}, of[float32]{1 << 24}, false},
	} {
		later := codecOf(t, c.later)
		if got := SameDigests(codecOf(t, c.first).Schema(), later.Schema()) && !later.Identifier().OfRepeat(pointerTo(c.later)).Interpreted; got != c.same {
			t.Errorf("%T and %T have the same digests: %v", c.first, c.later, got)
		}
	}
}
