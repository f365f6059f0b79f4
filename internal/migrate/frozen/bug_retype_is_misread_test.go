package frozen

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"reflect"
	"testing"
	"time"
)

// JSON writes bytes as base64, which a word may also be. A field that changes between string
// and []byte must not read the one as the other.
func TestBugRetypeIsMisread(t *testing.T) {
	type beside[T any] struct {
		Own wrapped
		V   map[string][]*T
	}
	for _, c := range [][2]any{
		{of[string]{"HELD"}, of[[]byte]{[]byte("HELD")}},
		{of[string]{"ab\ncd"}, of[[]byte]{[]byte("x")}},
		{"HELD", []byte("HELD")},
		{of[any]{"HELD"}, of[[]byte]{[]byte("HELD")}},
		{
			beside[string]{wrapped{1, "a\"bc"}, map[string][]*string{"keys": {nil, new("MSKU3050")}}},
			beside[[]byte]{wrapped{1, "duty"}, map[string][]*[]byte{"keys": {nil, {1}}}},
		},
	} {
		for i, value := range c {
			data, err := Encode(value)
			if err != nil || !json.Valid(data) {
				t.Fatalf("%#v is saved as %s, %v", value, data, err)
			}
			wantError(t, string(data), Decode(data, reflect.New(reflect.TypeOf(value)).Interface()), "")
			wantError(t, string(data), Decode(data, reflect.New(reflect.TypeOf(c[1-i])).Interface()), "between string and []byte")
		}
	}
	for _, into := range []any{new(of[string]), new(of[[]byte])} {
		wantError(t, "stored before there were marks", Decode([]byte(`{"V":"HELD"}`), into), "")
		wantError(t, "a client's spaces", DecodeRequest([]byte("{\"V\": \"HELD\"}"), into), "")
		wantError(t, "a client's tabs", DecodeRequest([]byte("{\"V\":\t\"HELD\"}"), into), "")
	}
}

// Releases of a state with a binary form.
type (
	books        struct{ owed, Paid uint32 }
	booksSwapped books // the same struct, and another form
	booksGrown   struct {
		owed, Paid uint64
		Fined      uint32
	}
	// booksAged works a field out as it reads.
	booksAged struct {
		books
		Days int
	}
)

func putWords(words ...uint32) ([]byte, error) { return binary.Append(nil, binary.BigEndian, words) }

func word(data []byte, i int) uint32 {
	if len(data) < 4*i+4 {
		return 0
	}
	return binary.BigEndian.Uint32(data[4*i:])
}

func (b *books) MarshalBinary() ([]byte, error)        { return putWords(b.owed, b.Paid) }
func (b *booksSwapped) MarshalBinary() ([]byte, error) { return putWords(b.Paid, b.owed) }
func (b *booksGrown) MarshalBinary() ([]byte, error) {
	return putWords(uint32(b.owed), uint32(b.Paid), b.Fined)
}

func (b *books) UnmarshalBinary(data []byte) error {
	*b = books{word(data, 0), word(data, 1)}
	return nil
}

func (b *booksSwapped) UnmarshalBinary(data []byte) error {
	*b = booksSwapped{word(data, 1), word(data, 0)}
	return nil
}

func (b *booksGrown) UnmarshalBinary(data []byte) error {
	*b = booksGrown{uint64(word(data, 0)), uint64(word(data, 1)), word(data, 2)}
	return nil
}

var booksDays = 1

func (b *booksAged) UnmarshalBinary(data []byte) error {
	b.Days = booksDays
	return b.books.UnmarshalBinary(data)
}

// A release that has changed a binary form must not read the stored bytes as another value.
func TestBugBinaryFormIsMisread(t *testing.T) {
	for _, c := range []struct {
		stored, into any
		want         string
	}{
		{&books{900, 7}, new(books), ""},
		{&books{900, 7}, new(booksSwapped), `reads the field "owed"`},
		{&books{0, 7}, new(booksSwapped), `reads the field "owed"`},
		{&books{900, 7}, new(booksGrown), ""},
		{&booksGrown{900, 7, 0}, new(books), "has no place"},
		{&booksGrown{900, 7, 25}, new(books), "has no place"},
		{&jsonInside{Cents: 9}, new(fee), ""},
	} {
		data, err := EncodeState(c.stored)
		if err != nil {
			t.Fatal(err)
		}
		wantError(t, c, DecodeState(data, c.into), c.want)
	}

	data, err := EncodeState(&booksAged{books{900, 7}, booksDays})
	wantError(t, "a derived field", err, "")
	booksDays++
	wantError(t, "a derived field, later", DecodeState(data, new(booksAged)), "")
	wantError(t, "stored before there were digests", DecodeState([]byte{0, 0, 0, 1, 0, 0, 0, 2}, new(books)), "")
}

// Stored states depend on these. If one changed, every binary state would seem to be misread.
func TestDigestsNeverChange(t *testing.T) {
	value := reflect.ValueOf(&struct {
		Flag   bool
		Number int8 `json:"n"`
		Float  float64
		Text   string
		At     time.Time
		List   []*fee
		ByName map[string]any
		ID     [2]byte
	}{true, -1, 0.5, "é", time.Unix(1e9, 5), []*fee{nil, {}, {1, "n"}}, map[string]any{"a": 1, "b": nil}, [2]byte{1}}).Elem()
	back := reflect.New(value.Type()).Elem()
	back.Set(value)
	back.Field(5).Set(reflect.ValueOf([]*fee{nil, {}, {1, "n"}}))
	back.Field(6).Set(reflect.ValueOf(map[string]any{"a": 1, "b": nil}))
	const want = "0071c644a4f82e275f007808a3d2f9b215070008647191b587248f009bb908f9553d96e500ffd3d99ee7157f9700e4fa5726573bf17901159fa8ebb731153701cfbdfa14c28efd7500d8c5865e913f7a250011d3633ac570cf8d000aff6b68fe64696701"
	if got := hex.EncodeToString(withDigests(nil, value, back, sightOf(value.Type()))); got != want {
		t.Errorf("got %s", got)
	}
}
