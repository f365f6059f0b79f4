package bulk

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/keelhaul/keelhaul/test/must"
)

const feeSchema = `{"type": "object", "additionalProperties": false, "required": ["cents"], "properties": {
	"cents": {"type": "integer"}, "kilos": {"type": "number"}, "note": {"type": "string"}, "paid": {"type": "boolean"},
	"at": {"type": "string", "format": "date-time"}, "tags": {"type": ["null", "array"]}, "any": {"description": "Any JSON value."},
	"to": {"type": "object", "additionalProperties": false, "properties": {"port": {"type": "string"}}}}}`

// transcript has a line for each item of a file, and one for the error that ends it.
func transcript(text string, l Layout, d Dialect) string {
	if l.Schema == nil {
		_ = json.Unmarshal([]byte(feeSchema), &l.Schema)
	}
	f, err := Open("", strings.NewReader(text), func() io.Reader { return strings.NewReader(text) })
	if err != nil {
		return fmt.Sprintln("stop:", err)
	}
	items, out := f.Bodies(&l), ""
	if f.IsCSV() {
		items = f.Rows(&l, d)
	}
	for item, err := range items {
		if err != nil {
			out += fmt.Sprintln("stop:", err)
		} else if item.Flaw != nil {
			out += fmt.Sprintf("%v: %v\n", item, item.Flaw)
		} else {
			out += fmt.Sprintf("%s %s %s\n", item.Key, item.ID, item.Body)
		}
	}
	return out
}

// wantLines takes the start of each line.
func wantLines(t *testing.T, text, got, want string) {
	t.Helper()
	lines, starts := strings.Split(strings.TrimSuffix(got, "\n"), "\n"), strings.Split(want, "\n")
	for i := range lines {
		if len(lines) != len(starts) || !strings.HasPrefix(lines[i], starts[i]) {
			t.Errorf("%.200q gave\n%swant\n%s", text, got, want)
			return
		}
	}
}

var byID = Layout{Key: "box", IDFields: []string{"id"}}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	const plain, fee = "box,id,cents\n007,a,5\n", `007 a {"cents":5}`
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	must.Get(w.Write([]byte(plain + "008,b,12")))
	w.Close()
	for _, c := range [][2]string{
		{plain, fee},
		{"\ufeffsep=;\r\n\r\nCents; BOX ;id;\r\n5;007;a;\r\n;;;\r\n", fee},
		{must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("box\tid\tcents\n007\ta\t5")), fee},
		{plain + "\ufeff" + plain, fee + "\n" + fee},
		{packed.String(), fee + "\n008 b"},
		{packed.String()[:packed.Len()-8], "stop: nothing was sent"},
		{plain + "x,\"y,1\nx,z,2\n", fee + "\nstop: line 3: a quote is not closed"},
		{"Fees\n" + plain, "stop: line 1 should be a header"},
		{"box,id,cnets\n", `stop: line 1: the column "cnets"`},
		{"box,id,cents,Cents\n", "stop: line 1: two columns"},
		{"box,id,to,to.port\n", `stop: line 1: the column "to.port" is for a field that another`},
		{"box,id,any\n", `stop: line 1: the column "any" is for a field that takes any JSON`},
		{strings.ReplaceAll(plain, "\n", "\r"), "stop: the file's lines end in CR"},
		{"PK\x03\x04", "stop: it is a workbook"},
		{"\ufeff" + `{"box":"007","cents":5,"id":"a"}` + "\r\n\n{\"box\":\n7\n" + `{"box":7,"id":1.5}` + "\n" + `{"id":8,"box":7}`,
			fee + "\nline 3: it is not JSON\nline 4: it is not a JSON object\nline 5: id: that must be\n7 8 {}"},
		{"{" + strings.Repeat(" ", maxRecord) + "}\n" + `{"box":"007","id":"a","cents":5}`, "line 1: it is longer\n" + fee},
		{"[\n{\"box\":7,\"id\":8}\n]", "stop: the file is a JSON array"},
	} {
		wantLines(t, c[0], transcript(c[0], byID, Dialect{}), c[1])
	}
}

func TestCellsAreReadByTheirFieldsWithoutAGuess(t *testing.T) {
	for _, c := range []struct{ column, cell, decimal, want string }{
		{"cents", " +0900.0 ", "", "900"},
		{"cents", "18446744073709551615", "", "18446744073709551615"},
		{"cents", "1.000", "", ""}, {"cents", "9.5", "", ""}, {"cents", "1E+3", "", ""}, {"cents", "", "", ""},
		{"kilos", "-.50", "", "-0.50"}, {"kilos", "1234,5", "", "1234.5"}, {"kilos", "0", "", "0"}, {"kilos", "01e3", "", "1e3"},
		{"kilos", "1.234", "", ""}, {"kilos", "1,234", "", ""}, {"kilos", "1,234.5", "", ""}, {"kilos", "NaN", "", ""}, {"kilos", "-e3", "", ""},
		{"kilos", "1.234", "point", "1.234"}, {"kilos", "1,234", "comma", "1.234"}, {"kilos", "1.234", "comma", ""}, {"kilos", "1,234", "point", ""},
		{"note", "007", "", `"007"`},
		{"paid", "TRUE", "", "true"}, {"paid", "x", "", ""},
		{"at", "2027-01-02 10:30:00.25+01", "", `"2027-01-02T10:30:00.25+01:00"`}, {"at", "2027-01-02 10:30:00", "", ""}, {"at", "01/02/2027", "", ""},
		{"tags", "[1]", "", "[1]"}, {"tags", "a,b", "", ""},
	} {
		text, want := fmt.Sprintf("box;id;%s\nk;i;%s\n", c.column, c.cell), fmt.Sprintf("k i {%q:%s}", c.column, c.want)
		if c.want == "" {
			want = "line 2: " + c.column
		}
		wantLines(t, text, transcript(text, byID, Dialect{Decimal: c.decimal, OneHeader: true}), want)
		numbered := strings.Replace(text, "k;i;", "k;7;", 1)
		wantLines(t, numbered, transcript(numbered, byID, Dialect{Decimal: c.decimal}), strings.Replace(want, "k i", "k 7", 1))
		wantLines(t, text, transcript(text, byID, Dialect{Decimal: c.decimal}), want)
	}
}

func TestDialectSettlesWhatAFileLeavesOpen(t *testing.T) {
	const text = "Fees\nbox,id,Port of call,any,remark\n k , i, \"Oslo, east\",12,x\n"
	d := Dialect{Skip: 1, Spaces: "trim", Ignore: []string{"Remark"}, Rename: map[string]string{"port of call": "to.port"}, As: map[string]string{"any": "text"}}
	wantLines(t, text, transcript(text, byID, d), `k i {"to":{"port":"Oslo, east"},"any":"12"}`)
	d.Ignore = append(d.Ignore, "box")
	wantLines(t, text, transcript(text, Layout{Key: "/to/port", IDFields: []string{"/id"}}, d), `Oslo, east i {`)
}

// A file that is imported again by a later release must get these very ids.
func TestIDsComeFromWhatNamesAMessage(t *testing.T) {
	text := "box,x,y\nk,a/b,c\nk,a,b/c\nk,a," + strings.Repeat("b", 200)
	wantLines(t, text, transcript(text, Layout{Key: "box", ID: "may", IDFields: []string{"x", "y"}}, Dialect{}), "k may/a%2Fb/c {}\nk may/a/b%2Fc {}\nk lkZOIn9O7pWw1CZIgr-HphRzXUbrhiJJCnIGVv5oSRY {}")
	text = "box,cents\nk,5\nl,5\nk,5"
	wantLines(t, text, transcript(text, Layout{Key: "box", ID: "load"}, Dialect{}), "k load {\nl load {\nline 4: line 2 is for \"k\" too")
}

func TestAFileIsReadAsItWasMeantOrRefused(t *testing.T) {
	const plain, fee = "box,id,cents\nk,7,5\n", `k 7 {"cents":5}`
	for _, c := range []struct {
		text, want string
		Dialect
	}{
		{text: plain + "Box,cents,id\nk,400,8\n", want: fee + "\n" + `k 8 {"cents":400}`},
		{text: plain + "\ufeff\"box\",\"cents\",\"id\"\nk,400,8\n", want: fee + "\n" + `k 8 {"cents":400}`},
		{text: plain + "box,id,euros\nk,8,4\n", want: fee + "\nstop: line 3 is another header"},
		{text: "box,id,cents\nk,7,5box,cents,id\nk,400,8\n", want: "stop: line 2 is another header"},
		{text: "box\tid\tnote\nk\t1\t\"Urgent\nk\t2\tpipes 12\"\nk\t3\t\"a\nb\"\n", want: "line 2: its quotes join 2 lines\nk 3 {", Dialect: Dialect{OneHeader: true}},
		{text: "box,id,note,cents\nk,note,id,5\n", want: `k note {"note":"id","cents":5}`},
		{text: "box,id,note\ncrate,note,id\nk,a,7\n", want: "stop: line 2 is another header"},
		{"box,id,note\nk,note,id\nk,box,id\nbox,id,note\n", `k note {"note":"id"}` + "\nk box {\nbox id {", Dialect{OneHeader: true}},
		{text: "box,id,note,to.port\r\n\r\nk\"\r\nk,1,\"a\r\nb\nc\r\r\n.\",\"d\ne\r\nf\"\r\n", want: "line 3: it has a stray\n" + `k 1 {"note":"a\r\nb\nc\r\r\n.","to":{"port":"d\ne\r\nf"}}`, Dialect: Dialect{OneHeader: true}},
		{text: "box,id,note\nbox,7,box\n", want: `box 7 {"note":"box"}`},
		{text: "box,id,cents\nk,7.0,5\n1e+05,7,5\nk,7.5,5.0\n", want: "line 2: id: \"7.0\" may be\nline 3: box: \"1e+05\" may be\nk 7.5 {", Dialect: Dialect{OneHeader: true}},
		{text: "box,id,cents\nk,NULL,5\nk,\\N,5\n#N/A,7,5\nk,NAB,5\n", want: "line 2: id: \"NULL\" may stand\nline 3: id: \"\\\\N\" may stand\nline 4: box: \"#N/A\" may stand\nk NAB {", Dialect: Dialect{OneHeader: true}},
		{"box,id,cents\nk,NA,5\n", "k NA {", Dialect{As: map[string]string{"id": "text"}}},
		{"box,id,cents\nk,7.0,5\n", "k 7.0 {", Dialect{As: map[string]string{"id": "text"}}},
		{text: "box,id,kilos\nk,1,\"12,5\"\nk,2,1.234\nk,3,1.5\n", want: "k 1 {\"kilos\":12.5}\nline 3: kilos: \"1.234\" may\nline 4: kilos: \"1.5\" has another"},
		{text: "box,id,kilos\nk,1,1.234\nk,2,1.5\nk,3,1.234\n", want: "line 2: kilos: \"1.234\" may\nk 2 {\nk 3 {\"kilos\":1.234}", Dialect: Dialect{OneHeader: true}},
		{plain, `stop: line 1: --rename gives the column "id" to "kiloss"`, Dialect{Rename: map[string]string{"id": "kiloss"}}},
		{"box,id,\"Amount\r\nin cents\"\r\nk,7,5\r\nk\r\n", fee + "\nline 4: it has 1 cells", Dialect{Rename: map[string]string{"Amount in cents": "cents"}}},
		{text: "box,id,\"cents\nk,7,5\n", want: "stop: line 1 should be a header, and has a quote"},
	} {
		wantLines(t, c.text, transcript(c.text, byID, c.Dialect), c.want)
	}
}

func TestLineBreaksInACellLeadToNoNewIDOrActor(t *testing.T) {
	layout := Layout{Key: "box", ID: "fees", IDFields: []string{"note"}}
	for text, want := range map[string]string{
		"box,note\nk,\"a\nb\"\n":       `k fees/a%0Ab {"note":"a\nb"}`,
		"box,note\r\nk,\"a\r\nb\"\r\n": `k fees/a%0Ab {"note":"a\r\nb"}`,
		"box,note\r\n\"k\r\nl\",1\r\n": `line 2: box: "k\r\nl" has a CR LF`,
	} {
		wantLines(t, text, transcript(text, layout, Dialect{}), want)
	}
}

func TestOnlyTheKeyAndTheIDAreTakenOut(t *testing.T) {
	for _, c := range [][3]string{
		{"/data/box", `{"id":1,"data":{"box":"k"},"cents":9}`, `{"cents":9}`},
		{"/data/box", `{"id":1,"data":{"box":"k","cents":9}}`, `{"data":{"cents":9}}`}, // which a node refuses
		{"/to/box", `{"id":1,"to":{"box":"k","port":"Oslo"}}`, `{"to":{"port":"Oslo"}}`},
		{"/to/box", `{"id":1,"to":{"box":"k"}}`, `{"to":{}}`},
		{"/d/0", `{"id":1,"d":["k"],"cents":9}`, `{"cents":9}`},
		{"/d/0/box", `{"id":1,"d":[{"box":"k"}]}`, `{}`},
		{"/d/0", `{"id":1,"d":["k","l"]}`, `{"d":["k","l"]}`},
		{"/d/0/box", `{"id":1,"d":[{"box":"k","cents":9}]}`, `{"d":[{"box":"k","cents":9}]}`},
		{"/to/port", `{"id":1,"to":{"port":"k"}}`, `{"to":{"port":"k"}}`},
	} {
		wantLines(t, c[1], transcript(c[1], Layout{Key: c[0], IDFields: []string{"id"}}, Dialect{}), "k 1 "+c[2])
	}
}

func TestAPipeMustEndItsLastRow(t *testing.T) {
	l := byID
	must.Do(t, json.Unmarshal([]byte(feeSchema), &l.Schema))
	var flaws []error
	for item, err := range must.Get(Open("", strings.NewReader("box,id,cents\nk,1,900\nk,2,9"), nil)).Rows(&l, Dialect{}) {
		must.Do(t, err)
		flaws = append(flaws, item.Flaw)
	}
	if len(flaws) != 2 || flaws[0] != nil || flaws[1] == nil {
		t.Errorf("the rows have the flaws %v", flaws)
	}
}

func TestAKeyLikeItsOnlyHeadingIsImported(t *testing.T) {
	const text = "box\nBox\nbox\nk\n"
	wantLines(t, text, transcript(text, Layout{Key: "box", ID: "load"}, Dialect{}), "Box load\nk load")
}

func TestNoTextIsMadeUpForAFieldWithoutAColumn(t *testing.T) {
	l := byID
	must.Do(t, json.Unmarshal([]byte(`{"type": "object", "additionalProperties": false, "required": ["price", "kind"],
		"properties": {"price": {"type": "string"}, "kind": {"type": "string"}}}`), &l.Schema))
	must.Do(t, json.Unmarshal([]byte(`[{"type": "object", "additionalProperties": false, "properties": {"kind": {"type": "string"}}}]`), &l.Earlier))
	for text, want := range map[string]string{"box,id,price\nk,1,9\n": `k 1 {"price":"9"}`, "box,id,kind\nk,1,a\n": `stop: line 1: the field "price" needs`} {
		wantLines(t, text, transcript(text, l, Dialect{}), want)
	}
}

func TestJoinedFilesAreReadAsTheyAreApart(t *testing.T) {
	files := []string{"box,note\n%d,a\n", "box,to.port\n%d,b\n", "kilos,BOX\n1,%d\n", "box,remark\n%d,c\n", "box,text\n%d,d\n"}
	l, d := Layout{Key: "box", ID: "load"}, Dialect{Ignore: []string{"remark", "text"}}
	for _, first := range files {
		for _, second := range files {
			a, b := fmt.Sprintf(first, 1), fmt.Sprintf(second, 2)
			wantLines(t, a+b, transcript(a+b, l, d), strings.TrimSpace(transcript(a, l, d)+transcript(b, l, d)))
		}
	}
}

func TestImportStopsWhereAnotherFileMayBegin(t *testing.T) {
	l := Layout{Key: "box", ID: "load"}
	for text, want := range map[string]string{
		"box,note\nk,abox,to.port\nl,b\n":                                    "line 2: \nstop: line 2 is bad",
		"box,note\nk,ato.port,box\nb,l\n":                                    "line 2: \nstop: line 2 is bad",
		"box,note\nk,a\"box\",\"to.port\"\nl,b\n":                            "line 2: \nstop: line 2 is bad",
		"box,note\nk,a\nbox;kilos\nl;1,5\n":                                  "k load\nstop: line 3",
		"box\nk\nbox;note\nl;b\n":                                            "k load\nstop: line 3",
		"box,note\nk,a\n\"box\", \"to.port\"\nl,b\n":                         "k load\nline 3: \nstop: line 3 is bad",
		"box,note\nk,a\nsep=,\r\nbox,to.port\nl,b\n":                         "k load\nstop: line 3",
		"box,note\nk,a\n\ufeffcrate,harbour\nl,b\n":                          "k load\nstop: line 3",
		"box,note\nk,a\n\n\ufeffcrate,harbour\nl,b\n":                        "k load\nstop: line 4",
		"box,note\nk,a\n\ufeff,\ncrate,harbour\nl,b\n":                       "k load\nstop: line 4",
		"box,note,to.port\nk,a,b\ncrate,paid,Kilos\nl,true,1":                "k load\nstop: line 3",
		"box,cents\nk,5\nbox,euros\nl,7\n":                                   "k load\nline 3: \nstop: line 3 is bad",
		"box,cents\nk,5\ncrate,euros\nl,7\n":                                 "k load\nline 3: \nstop: line 3 is bad",
		"box,cents\nk,5\n,euros\nl,7\n":                                      "k load\nline 3: \nstop: line 3 is bad",
		"cents,box,note\n5,k,a\n,crate,ref\n7,l,b\n":                         "k load\nline 3: \nstop: line 3 is bad",
		"cents,box\n5,k\n\"\",\"crate\"\n7,l\n":                              "k load\nline 3: \nstop: line 3 is bad",
		"box,cents,note\nk,5,\ncrate,euros,\nl,7,\n":                         "k load\nline 3: \nstop: line 3 is bad",
		"box,cents\nk,5crate,euros\nl,7\n":                                   "line 2: \nstop: line 2 is bad",
		"box,cents\nk,5\ncrate;euros\nl;7,5\n":                               "k load\nline 3: \nstop: line 3 is bad",
		"box,cents\nk,5\n\"crate\", \"euros\"\nl,7\n":                        "k load\nline 3: \nstop: line 3 is bad",
		"box,cents\nk,5\ncrate,\"euros, 2027\"\nl,7\n":                       "k load\nline 3: \nstop: line 3 is bad",
		"box,note\nk,a\ncrate, harbour\nl,b\n":                               "k load\nline 3: \nstop: line 3 is bad",
		"note,box\na,k\nnote;box;Weight,kg\nb;l;7,5\n":                       "k load\nstop: line 3",
		"box,note\nk,post|box|paid\nl,b\n":                                   "stop: line 2",
		"box;note\nk;\"post, box, paid\"\nl;b\n":                             "stop: line 2",
		"box,cents\ninbox,x\nk,1,2\nl,7\n":                                   "line 2: cents\nline 3: it has 3\nstop: line 2 is bad",
		"box,note\nk,box;crate\ninbox,note\nl,a\ufeffb\nm,\"a\nbox;note\"\n": "k load\ninbox load\nl load\nm load",
		"box,cents\ninbox,$5\nk,1,2\nm,\nn\nl,7\n":                           "line 2: cents\nline 3: it has 3\nline 4: cents\nline 5: it has 1\nstop: line 2 is bad",
		"box,cents\n,5\nl,7\n":                                               "line 2: it has no value\nstop: line 2 is bad",
		"cents,box,kilos\n,k,2\n7,l,2\n":                                     "line 2: cents\nstop: line 2 is bad",
		"box,note,cents\nk,a,\nl,b,7\n":                                      "line 2: cents\nstop: line 2 is bad",
	} {
		wantLines(t, text, transcript(text, l, Dialect{}), want)
		if got := transcript(text, l, Dialect{OneHeader: true}); strings.Contains(got, "stop:") {
			t.Errorf("%q with one header gave\n%s", text, got)
		}
	}
	const mistyped = "box,cents\ninbox,x\nk,1,2\nl,7\n"
	wantLines(t, mistyped, transcript(mistyped, l, Dialect{OneHeader: true}), "line 2: cents\nline 3: it has 3\nl load")
}

func TestTitleOfAJoinedFileIsNoRow(t *testing.T) {
	const first = "May,\nbox,note\nk,a\n"
	for second, want := range map[string]string{
		"":                            "k load",
		"l,\"b\nm,c\n":                "k load\nstop: line 4: a quote",
		"June,\n\nbox,to.port\nl,b\n": "k load\nstop: line 4 may be the title",
		"June,\nbox;to.port\nl;b\n":   "k load\nstop: line 4 may be the title",
		"June\nbox,to.port\nl,b\n":    "line 4: it has 1 cells\nstop: line 4 is bad, and could be another file's header, so no row was sent from line 3",
	} {
		wantLines(t, second, transcript(first+second, Layout{Key: "box", ID: "load"}, Dialect{Skip: 1}), want)
	}
}

// Only a node knows whether a message reads a field.
func TestHalfAnEmojiInABodyIsLeftToTheNode(t *testing.T) {
	for line, want := range map[string]string{
		`{"a\ud83d":"\ud83d","box":"k","id":1}`:   `k 1 {"a\ud83d":"\ud83d"}`,
		`{"box":"\ud83d","id":1}`:                 "line 1: box",
		`{"box":"k","id":"\ud83d"}`:               "line 1: id",
		"{\"box\":\"k\",\"id\":1,\"a\":\"\xe5\"}": "line 1: it is not UTF-8",
	} {
		wantLines(t, line, transcript(line, byID, Dialect{}), want)
	}
	const send = `{"type":"T","key":"K","message":"M","id":"I","body":{"a":"B"}}`
	for _, text := range []string{"T", "K", "M", "I", "B"} {
		line := strings.Replace(send, text, `\ud83d`, 1)
		for item, err := range must.Get(Open("", strings.NewReader(line), nil)).Sends() {
			if must.Do(t, err); (item.Flaw == nil) != (text == "B") || text == "B" && string(item.Body) != `{"a":"\ud83d"}` {
				t.Errorf("%s gave %s, %v", line, item.Body, item.Flaw)
			}
		}
	}
}

func TestHalfACharacterOfUTF16MakesABadLine(t *testing.T) {
	encode := func(text string) string {
		return must.Get(unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewEncoder().String(text))
	}
	whole := "\ufffd" + strings.Repeat("a\U0001f600", 3000)
	text := encode("\ufeffbox,id,note\nk,1,") + "\xd8\x3d" + encode("\nk,2,"+whole+"\nk,3,") + "\xde\x00" + encode("\nk,4,a") + "\x00"
	wantLines(t, text, transcript(text, byID, Dialect{OneHeader: true}), "line 2: it is not\n"+`k 2 {"note":"`+whole+"\"}\nline 4: it is not\nline 5: it is not")
}

func TestNothingIsReadOfADamagedGzip(t *testing.T) {
	var packed bytes.Buffer
	w := must.Get(gzip.NewWriterLevel(&packed, gzip.NoCompression))
	must.Get(w.Write([]byte("box,id,cents\nk,1,500\n" + strings.Repeat("k,2,1\n", 10_000))))
	w.Close()
	sound, damaged := packed.String(), strings.Replace(packed.String(), "500", "400", 1)
	wantLines(t, "a damaged file", fmt.Sprintf("%.200s", transcript(damaged, byID, Dialect{})), "stop: nothing was sent")
	for _, piped := range []string{sound, damaged} {
		if _, err := Open("", strings.NewReader(piped), nil); (err == nil) != (piped == sound) {
			t.Errorf("from a pipe: %v", err)
		}
	}
	again := must.Get(spool(strings.NewReader(sound), 100))
	for range 2 {
		if string(must.Get(io.ReadAll(again()))) != sound {
			t.Error("what is spooled to the disk comes back changed")
		}
	}
}

// A bad line may be the header of a joined file, whose columns mean something else.
func TestNoRowBelowABadLineIsSent(t *testing.T) {
	l := Layout{Key: "box", ID: "load"}
	for text, want := range map[string]string{
		"box,cents\nk,5\ncrate,20ft rate\nl,7\n":     "k load\nline 3: cents\nstop: line 3 is bad",
		"box,note,cents\nk,a,5\ncrate,ref,\nl,b,7\n": "k load\nline 3: cents\nstop: line 3 is bad",
		"box,cents\nk,\nl,7\nbox,cents\nm,8\nn,x\n":  "line 2: cents\nline 6: cents\nstop: line 2 is bad",
		"box,cents\nk,5\nl,x\n":                      "k load\nline 3: cents",
		"box,cents\nk,x\nl,7\nm,\"8\nn,9\n":          "line 2: cents\nstop: line 2 is bad\nline 4: a quote",
	} {
		wantLines(t, text, transcript(text, l, Dialect{}), want)
	}

	const dirty = "box,id,cents,note\nx,y,1,234,\nx,y,1,\"two\nlines\"\nx,y\"\n,y,1,\n1.23457E+11,y,1,\n" +
		"x ,y,1,\nx,y,1,\xe5\n007,a,5,\n"
	const later = "line 5: it has a stray quote\nline 6: it has no value\nline 7: box: \"1.23457E+11\" is a number\n" +
		"line 8: box: \"x \" has space\nline 9: it is not UTF-8\n"
	wantLines(t, dirty, transcript(dirty, byID, Dialect{}), "line 2: it has 5 cells\n"+later+
		"stop: line 2 is bad, and could be another file's header, so no row was sent from line 3 on (2 of them sound)")
	wantLines(t, dirty, transcript(dirty, byID, Dialect{OneHeader: true}),
		"line 2: it has 5 cells\nx y\n"+later+`007 a {"cents":5}`)
}
