package frozen

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

// ownNet is a [money.Net] in the state's package.
type ownNet struct{ cents int64 }

func (m ownNet) MarshalText() ([]byte, error) { return money.NewNet(m.cents).MarshalText() }
func (m ownNet) GobEncode() ([]byte, error)   { return m.MarshalText() }

func (m *ownNet) GobDecode(form []byte) error {
	var wire struct{ Cents int64 }
	err := json.Unmarshal(form, &wire)
	m.cents = wire.Cents
	return err
}

// doubledNet reads that form as another amount.
type doubledNet struct{ money.Net }

func (m *doubledNet) GobDecode([]byte) error { m.Net = money.NewNet(1800); return nil }

func TestBugMovedTypeStopsABinaryState(t *testing.T) {
	own, moved := ownNet{900}, money.NewNet(900)
	wantFate(t, fits, gobbed[of[ownNet]]{of[ownNet]{own}}, new(gobbed[of[money.Net]]))
	wantFate(t, fits, gobbed[of[money.Net]]{of[money.Net]{moved}}, new(gobbed[of[ownNet]]))
	wantFate(t, fits, gobbed[[]*ownNet]{[]*ownNet{&own}}, new(gobbed[[]*money.Net]))
	wantFate(t, fits, gobbed[map[ownNet]int]{map[ownNet]int{own: 1}}, new(gobbed[map[money.Net]int]))
	wantFate(t, fits, gobbed[map[money.Net]int]{map[money.Net]int{moved: 1}}, new(gobbed[map[ownNet]int]))

	wantFate(t, added, gobbed[of[ownNet]]{of[ownNet]{own}}, new(gobbed[of[doubledNet]]))
}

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

// relay writes its field as that of a second struct, which may have other tags.
type relay[Wire ~struct{ V string } | ~struct {
	V string `json:",string"`
}] struct {
	note  string
	other string
}

func (r relay[Wire]) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Wire  Wire
		Other string
	}{Wire(struct{ V string }{r.note}), r.other})
}

func (r *relay[Wire]) UnmarshalJSON(data []byte) error {
	var read struct {
		Wire  Wire
		Other string
	}
	err := json.Unmarshal(data, &read)
	r.note, r.other = struct{ V string }(read.Wire).V, read.Other
	return err
}

func TestBugWireStructHidesTheOptionString(t *testing.T) {
	type (
		bare   = relay[struct{ V string }]
		quoted = relay[struct {
			V string `json:",string"`
		}]
	)
	for _, text := range []string{"", "42", `"42"`} {
		wantFate(t, lost, quoted{text, "42"}, new(bare))
	}
	wantFate(t, lost, bare{`"42"`, "42"}, new(quoted))
	wantFate(t, fits, own[of[string]]{of[string]{`"42"`}}, new(own[zeroless[Dropped]]))
	wantFate(t, fits, own[of[string]]{of[string]{`"42"`}}, new(of[string]))
}

func TestBugWireStructHidesARetypedString(t *testing.T) {
	type (
		texts = wired[int, *of[string]] // behind an unexported pointer, so that no string gets a mark
		blobs = wired[int, *of[[]byte]]
	)
	wantFate(t, lost, wired[int, string]{1, "42"}, new(wired[int, json.RawMessage]))
	wantFate(t, lost, texts{1, &of[string]{"HELD"}}, new(blobs))
	wantFate(t, lost, blobs{1, &of[[]byte]{[]byte{1}}}, new(texts))
	wantFate(t, fits, blobs{1, nil}, new(texts))
}

// capped is a wired whose second field has another name in Go, and the same in JSON.
type capped[B any] struct {
	maxItems int
	ceiling  B
}

func (c capped[B]) MarshalJSON() ([]byte, error) {
	return wired[int, B]{c.maxItems, c.ceiling}.MarshalJSON()
}

func (c *capped[B]) UnmarshalJSON(data []byte) error {
	var read wired[int, B]
	err := read.UnmarshalJSON(data)
	*c = capped[B]{read.maxItems, read.limit}
	return err
}

func TestBugWireStructHidesARenamedNil(t *testing.T) {
	wantFate(t, added, wired[int, *int]{1, nil}, new(capped[int]))
	wantFate(t, added, wired[int, omitting[*int]]{}, new(capped[omitting[int]]))
	wantFate(t, fits, wired[int, *int]{1, new(5)}, new(capped[int]))
	wantFate(t, fits, wired[int, *int]{1, nil}, new(capped[*int]))
}

// indexed has a cache, which is always nil when it is read.
type indexed struct {
	Cents int
	index *int `json:"-"`
}

func (i indexed) MarshalJSON() ([]byte, error) { return json.Marshal(struct{ Cents int }{i.Cents}) }

func (i *indexed) UnmarshalJSON(data []byte) error {
	var read struct{ Cents int }
	err := json.Unmarshal(data, &read)
	i.Cents = read.Cents
	return err
}

func TestCacheMayGoAsAFieldComes(t *testing.T) {
	wantFate(t, fits, indexed{9, new(1)}, new(struct{ Cents, Paid int }))
}

// heldWord is a number that is written as a word, which no mark can tell from base64.
type heldWord int

func (heldWord) MarshalText() ([]byte, error) { return []byte("HELD"), nil }
func (*heldWord) UnmarshalText([]byte) error  { return nil }

func TestMarshalersWordIsNotReadAsBytes(t *testing.T) {
	wantFate(t, lost, of[heldWord]{}, new(of[[]byte]))
	wantFate(t, fits, of[heldWord]{}, new(of[string]))
}
