package shape

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/test/must"
)

func withField(schema string) string { return `{"type":"object","properties":{"f":` + schema + `}}` }

func TestASchemaThatIsNotUnderstoodIsRefused(t *testing.T) {
	for schema, why := range map[string]string{
		`{"anyOf":[{"type":"integer"},{"type":"string"}]}`:                      "it is a union",
		`{"oneOf":[{"type":"integer"},{"type":"null"}]}`:                        "it is a union",
		`{"allOf":[{"type":"integer"}]}`:                                        `it has "allOf"`,
		`{"type":"string","writeOnly":true}`:                                    `it has "writeOnly"`,
		`{"type":"object","patternProperties":{}}`:                              `it has "patternProperties"`,
		`{"type":"array","prefixItems":[]}`:                                     "it is a tuple",
		`{"type":["string","integer"]}`:                                         "cannot be stored",
		`{"enum":[1,"a"]}`:                                                      "an enum of several types",
		`{"properties":{}}`:                                                     "several things at once",
		`{"$ref":"#/$defs/a"}`:                                                  "does not define",
		`{"type":"object","properties":{},"additionalProperties":{}}`:           "fields that it does not declare",
		`{"type":"object","properties":{"a,b":{}}}`:                             "it.a,b has a name",
		`{"type":"array","items":{"x-dropped":true}}`:                           "only a field",
		`{"$ref":"#/$defs/a","$defs":{"a":{"$ref":"#/$defs/a"}}}`:               "it contains itself",
		withField(`{"type":"integer"}`):                                         "it.f may be left out",
		withField(`{"type":"integer","default":"1"}`):                           "it.f has a default that does not fit",
		withField(`{"default":1}`):                                              "its default must be null",
		withField(`{"anyOf":[{"type":"null"},{"type":"integer"}],"default":1}`): "its default must be null",
	} {
		if _, err := Parse([]byte(schema), "it"); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("%s: %v, want %q", schema, err, why)
		}
	}
}

const order = `{"type":"object","required":["id"],"properties":{
	"id":{"type":"integer"}, "note":{"type":"string","default":""}, "rate":{"type":"number","default":2.5},
	"tags":{"type":"array","items":{"type":"string"},"default":[]}, "any":{"default":null},
	"by":{"type":"object","additionalProperties":{"type":"boolean"},"default":{}}, "fax":{"x-dropped":true},
	"on":{"anyOf":[{"type":"string","format":"date"},{"type":"null"}],"default":null}}}`

func rewritten(s *Shape, text []byte, source Source) ([]byte, error) {
	value, err := s.Decode(text, source)
	if err != nil {
		return nil, err
	}
	return s.Append(nil, value, nil)
}

var bodies = map[string]string{
	`{"id":1}`: `{"id":1,"note":"","rate":2.5,"tags":[],"any":null,"by":{},"on":null}`,
	"{ \"rate\":0,\"fax\":[1],\"\\u0069d\":-1,\"any\":{\n\"a\": 1e400}," +
		"\"by\":{\"b\":true,\"a\":false},\"on\":\"2030-01-02\",\"tags\":[\"\\t\"]}": `{"id":-1,"note":"",` +
		`"rate":0.0,"tags":["\t"],"any":{"a":1e400},"by":{"a":false,"b":true},"on":"2030-01-02"}`,
	`{}`:                                 `the field "id" is missing`,
	`{"id":1,"NOTE":"a"}`:                `the field "NOTE" is not declared`,
	`{"id":1,"id":1}`:                    `has a name twice`,
	`{"id":1,"by":{"a":true,"a":false}}`: `has a name twice`,
	`{"id":1.0}`:                         `the field "id" takes an integer`,
	`{"id":9223372036854775808}`:         `the field "id" takes an integer`,
	`{"id":1,"rate":9007199254740993}`:   `cannot hold that number`,
	`{"id":1,"rate":1e400}`:              `cannot hold that number`,
	`{"id":1,"note":null}`:               `the field "note" takes a string, not null`,
	`{"id":1,"tags":null}`:               `the field "tags" takes an array, not null`,
	`{"id":1,"tags":[1]}`:                `the field "tags[]" takes a string, not a number`,
	`{"id":1,"note":"\ud800"}`:           `is not sound JSON`,
	`{"id":1,"on":"0"}`:                  `the field "on" is not a date`,
	`{"id":1} 1`:                         `is followed by more`,
	`{"id":1,"tags":["a"`:                `is not sound JSON`,
	`null`:                               `it takes an object, not null`,
}

func TestABodyIsRewrittenWholeOrRefused(t *testing.T) {
	s := must.Get(Parse([]byte(order), "order"))
	for body, want := range bodies {
		got, err := rewritten(s, []byte(body), Client)
		if err == nil && string(got) != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %s, %v; want %s", body, got, err, want)
		}
	}
}

func TestAWorkerMustGiveEveryField(t *testing.T) {
	if got, err := rewritten(must.Get(Parse([]byte(order), "order")), []byte(`{"id":1}`), Worker); err == nil {
		t.Errorf("a value that has lost its fields is saved as %s", got)
	}
}

// carry stores a value under one schema, and shows it under another.
func carry(text []byte, from, to string) ([]byte, error) {
	writer, reader := must.Get(Parse([]byte(from), "")), must.Get(Parse([]byte(to), ""))
	writes := must.Get(values.For(writer.Type))
	stored := must.Get(writes.Encode(nil, must.Get(writer.Decode(text, Client))))
	value := reflect.New(reader.Type).Interface()
	if err := must.Get(values.For(reader.Type)).Decode(stored, 0, value); err != nil {
		return nil, err
	}
	return reader.Append(nil, value, must.Get(values.OutlineOf(writes.Schema())))
}

func TestAnotherReleasesValueIsNeverGuessedAt(t *testing.T) {
	const none = `{"type":"object","properties":{}}`
	const required = `{"type":"object","required":["f"],"properties":{"f":{"type":"integer"}}}`
	zero, five := withField(`{"type":"integer","default":0}`), withField(`{"type":"integer","default":5}`)
	null := withField(`{"anyOf":[{"type":"integer"},{"type":"null"}],"default":null}`)
	for _, c := range []struct{ what, text, from, to, want string }{
		{"a new field has its default", `{}`, none, five, `{"f":5}`},
		{"a new field without one is not made up", `{}`, none, required, ""},
		{"a saved zero outlasts a new default", `{"f":0}`, zero, five, `{"f":0}`},
		{"a saved null does not become the default", `{"f":null}`, null, five, ""},
		{"a rollback passes over a default of zero", `{"f":0}`, zero, none, `{}`},
		{"and over an empty list", `{"f":[]}`, withField(`{"type":"array","default":[]}`), none, `{}`},
		{"but not over a zero that would come back as the default", `{"f":0}`, five, none, ""},
	} {
		if got, err := carry([]byte(c.text), c.from, c.to); string(got) != c.want {
			t.Errorf("%s: got %s, %v", c.what, got, err)
		}
	}
}

func TestAZeroThatGoLeavesOutIsNoDefault(t *testing.T) {
	type (
		given struct {
			F int `json:"f"`
		}
		omitted struct {
			F int `json:"f,omitempty"`
		}
		pointer struct {
			F *int `json:"f,omitempty"`
		}
		within struct {
			F []omitted `json:"f"`
		}
	)
	five := withField(`{"type":"integer","default":5}`)
	for _, c := range []struct {
		value              any
		to, stored, asMail string
	}{
		{&given{}, five, `{"f":0}`, ""},
		{&omitted{}, five, `{"f":0}`, "f"},
		{&omitted{}, withField(`{"type":"integer","default":0}`), `{"f":0}`, ""},
		{&pointer{}, five, `{"f":5}`, ""},
		{&within{make([]omitted, 1)}, withField(`{"type":"array","default":[],"items":` + five + `}`), `{"f":[{"f":0}]}`, "f.f"},
	} {
		writes, reader := must.Get(values.For(reflect.TypeOf(c.value).Elem())), must.Get(Parse([]byte(c.to), ""))
		outline, read := must.Get(values.OutlineOf(writes.Schema())), reflect.New(reader.Type).Interface()
		must.Do(t, must.Get(values.For(reader.Type)).Decode(must.Get(writes.Encode(nil, c.value)), 0, read))
		if got, err := reader.Append(nil, read, outline); string(got) != c.stored {
			t.Errorf("a stored %T is read as %s, %v", c.value, got, err)
		}
		if got := reader.TakesZeroForDefault(outline); got != c.asMail {
			t.Errorf("as mail, a %T is refused for %q", c.value, got)
		}
	}
}

func TestOnlyANewDefaultThatIsNotZeroChangesTheForm(t *testing.T) {
	form := func(field string) string { return must.Get(Parse([]byte(withField(field)), "")).Form() }
	zero, five, six := `{"type":"integer","default":0}`, `{"type":"integer","default":5}`, `{"type":"integer","default":6}`
	within := func(field string) string { return `{"type":"array","default":[],"items":` + withField(field) + `}` }
	if form(zero) == form(five) || form(five) != form(six) || form(within(zero)) != form(zero) || form(within(five)) == form(zero) {
		t.Error("it does not")
	}
}

// FuzzDecode wants whatever is accepted to be stored and written again without change, and on one line.
func FuzzDecode(f *testing.F) {
	for body := range bodies {
		f.Add([]byte(body))
	}
	s := must.Get(Parse([]byte(order), "order"))
	f.Fuzz(func(t *testing.T, body []byte) {
		once, err := rewritten(s, body, Client)
		if err != nil {
			return
		}
		twice, err1 := rewritten(s, once, Worker)
		stored, err2 := carry(once, order, order)
		if err1 != nil || err2 != nil || !bytes.Equal(once, twice) || !bytes.Equal(once, stored) ||
			bytes.ContainsAny(once, "\t\n") {
			t.Errorf("%s became %s (%v) and %s (%v)", once, twice, err1, stored, err2)
		}
	})
}
