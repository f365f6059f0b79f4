package api

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"reflect"
	"slices"
	"testing"
)

func chainsOf(sends ...*Send) []byte {
	frame := BeginFrame(nil, len(sends))
	for _, s := range sends {
		frame = s.AppendChained(frame)
	}
	return frame
}

var twoChained = []*Send{
	{Type: "t", Key: "k", Message: "m", ID: "d", After: "c", MoreAfter: []string{"b", "a"}, AfterSent: Sent{9, 4}, Body: []byte("{}")},
	{Type: "t", Key: "k", Message: "m", ID: "e", After: "d", Producer: Producer{Stream: 5, Epoch: 2}, Body: []byte("{}")},
}

func TestChainsAreReadBackWholeOrNotAtAll(t *testing.T) {
	frame := chainsOf(twoChained...)
	if got, err := DecodeChains(frame); err != nil || !reflect.DeepEqual(got, twoChained) {
		t.Errorf("got %+v and the error %v", got, err)
	}
	for n := range frame {
		if _, err := DecodeChains(frame[:n]); err == nil {
			t.Errorf("the first %d bytes passed for a frame", n)
		}
	}
}

func TestChainsNameOnlySoMany(t *testing.T) {
	naming := func(n int) *Send { return &Send{After: "a", MoreAfter: slices.Repeat([]string{"b"}, n-1)} }
	for name, c := range map[string]struct {
		sends []*Send
		fits  bool
	}{
		"most of one":     {[]*Send{naming(MaxChainedAfter)}, true},
		"too many of one": {[]*Send{naming(MaxChainedAfter + 1)}, false},
		"most of all":     {slices.Repeat([]*Send{naming(513)}, MaxFrameAfter/512), true},
		"too many of all": {slices.Repeat([]*Send{naming(514)}, MaxFrameAfter/512), false},
		"more, but none":  {[]*Send{{MoreAfter: []string{"b"}}}, false},
	} {
		if _, err := DecodeChains(chainsOf(c.sends...)); (err == nil) != c.fits {
			t.Errorf("%s: the error was %v", name, err)
		}
	}
}

func FuzzDecodeChains(f *testing.F) {
	f.Add(chainsOf(twoChained...))
	f.Fuzz(func(t *testing.T, frame []byte) {
		sends, err := DecodeChains(frame)
		if err != nil {
			return
		}
		if again, err := DecodeChains(chainsOf(sends...)); err != nil || !reflect.DeepEqual(again, sends) {
			t.Fatalf("%+v came back as %+v, with the error %v", sends, again, err)
		}
	})
}

func FuzzReadEarly(f *testing.F) {
	part := appendField(nil, AppendEarly(nil, 2, Ack{Position: 3, Token: 4}))
	end := EndEarly(http.Header{HeaderQueue: {"12"}})
	f.Add(slices.Concat(part, end))
	f.Add(slices.Concat(part, part, end))
	f.Fuzz(func(t *testing.T, answer []byte) {
		var seen [3]bool
		r := bufio.NewReader(bytes.NewReader(answer))
		late, err := ReadEarly(r, len(seen), func(acks []EarlyAck) {
			for _, a := range acks {
				if seen[a.Place] || a.Position == 0 {
					t.Fatalf("let through %+v", a)
				}
				seen[a.Place] = true
			}
		})
		rest, _ := io.ReadAll(r)
		if bytes.Equal(answer, slices.Concat(part, end)) && (err != nil || !seen[2] || late.Get(HeaderQueue) != "12" || len(rest) > 0) {
			t.Fatalf("got %v, %v and the error %v", seen, late, err)
		}
	})
}

// Each field is set in turn, so that a new one cannot be lost unnoticed.
func TestAcknowledgementLeavesEarlyOnlyIfItsPartCarriesAllOfIt(t *testing.T) {
	for field := range reflect.TypeFor[Ack]().Fields() {
		ack := Ack{Position: 3, Token: 4, Reply: []byte("5")}
		switch value := reflect.ValueOf(&ack).Elem().FieldByIndex(field.Index); {
		case value.CanUint():
			value.SetUint(6)
		case value.Kind() == reflect.Bool:
			value.SetBool(true)
		default:
			value.SetBytes([]byte("[6]"))
		}
		answer := append(appendField(nil, AppendEarly(nil, 0, ack)), EndEarly(nil)...)
		var got Ack
		_, err := ReadEarly(bufio.NewReader(bytes.NewReader(answer)), 1, func(part []EarlyAck) { got = part[0].Ack })
		if err != nil || FitsEarly(ack) != reflect.DeepEqual(got, ack) {
			t.Errorf("with %s set, FitsEarly is %v, and %+v arrives as %+v, %v", field.Name, FitsEarly(ack), ack, got, err)
		}
	}
}
