package feed

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// cursorOf has shards that are each a billion turns on, give or take a tenth.
func cursorOf(shards int) *cursor {
	c, random := &cursor{history: 7, types: digest([]string{"box"}, nil), first: 4096}, rand.New(rand.NewPCG(1, 2))
	for i := range shards {
		r := ident.Range{Start: ident.Slice(i * ident.Slices / shards), End: ident.Slice((i + 1) * ident.Slices / shards)}
		c.places = append(c.places, api.FeedPlace{Range: r, Recoveries: uint32(i / 1000), Next: 900e6 + random.Uint64N(200e6)})
	}
	return c
}

func TestCursorIsSmallAndComesBackWhole(t *testing.T) {
	for shards, most := range map[int]int{1: 50, 24: 250, 2400: 17_000, ident.Slices: 120_000} {
		c := cursorOf(shards)
		text := c.String()
		if back, err := parseCursor(text); err != nil || !reflect.DeepEqual(back, c) || len(text) > most {
			t.Errorf("the cursor of %d shards has %d bytes, and comes back with %v", shards, len(text), err)
		}
	}
}

// Readers keep cursors across upgrades.
func TestCursorFormatIsFrozen(t *testing.T) {
	c := cursorOf(2)
	c.places[1].Recoveries, c.copyType, c.copyFrom = 3, 1, []byte{0, 9, 5}
	if got, want := c.String(), "AQAAAAAAAAAH0dYfYe9cQluAIAEDAAkFAICAAbrnhu0HgYABA6HolR3G4Z5n"; got != want {
		t.Errorf("got %s", got)
	}
}

func TestPartsDivideTheSlices(t *testing.T) {
	for _, texts := range [][]string{{""}, {"1/3", "2/3", "3/3"}, {"1/3", "2/3", "0/3"}, {"1/2", "3/4", "7/8", "8/8"}} {
		end := ident.Slice(0)
		for _, text := range texts {
			part, err := parsePart(text)
			if err != nil || part.Start != end || part.End <= end {
				t.Errorf("in %q, %q is %v: %v", texts, text, part, err)
			}
			end = part.End
		}
		if end != ident.Slices {
			t.Errorf("%q end at %d", texts, end)
		}
	}
}

// FuzzCursor gives each input the right checksum, as a forger would.
func FuzzCursor(f *testing.F) {
	whole, _ := base64.RawURLEncoding.DecodeString(cursorOf(3).String())
	for i := range len(whole) - 3 {
		f.Add(whole[:i])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		c, err := parseCursor(base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b[:len(b):len(b)], crc32.ChecksumIEEE(b))))
		if err != nil {
			return
		}
		for _, p := range c.places {
			if p.Range.Start >= p.Range.End || p.Range.End > ident.Slices || p.Next == 0 {
				t.Fatalf("it has the place %+v", p)
			}
		}
		if back, err := parseCursor(c.String()); err != nil || !reflect.DeepEqual(back, c) {
			t.Fatalf("%+v comes back as %+v: %v", c, back, err)
		}
	})
}

// twoShards can only say that it has two.
type twoShards struct{ Shards }

func (twoShards) Layout() (ident.History, []ident.Range, error) {
	return 7, make([]ident.Range, 2), nil
}

func TestCursorOfFarMoreShardsThanThereAreIsRefused(t *testing.T) {
	q, err := Parse(api.FeedRequest{Types: []string{"box"}, Cursor: cursorOf(1000).String()}, nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := New(twoShards{}).Read(t.Context(), q, nil); !api.HasCode(err, api.CodeInvalid) {
		t.Errorf("got %v", err)
	}
}
