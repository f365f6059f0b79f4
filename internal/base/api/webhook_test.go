package api

import "testing"

func TestTextAt(t *testing.T) {
	const body = `{"s":"\u00e9","n":12345678901234567890123,"f":1.0,"zero":0,"minus":-0,"text":"-0","t":true,"null":null,"a/b~":"odd","list":[{"x":"0th"},{"x":-1}],"two":1,"two":1}`
	for pointer, want := range map[string]string{
		"/s": "é", "/n": "12345678901234567890123", "/a~1b~0": "odd", "/list/0/x": "0th", "/list/1/x": "-1",
		"/null": "", "/null/x": "", "/S": "", "/list/2/x": "", "/list/01/x": "",
		"/zero": "0", "/text": "-0", "/minus": "fails",
		"/f": "fails", "/t": "fails", "/list": "fails", "/two": "fails",
	} {
		if got, err := TextAt([]byte(body), pointer); err == nil && got != want || (err != nil) != (want == "fails") {
			t.Errorf("%s gave %q, %v; want %q", pointer, got, err, want)
		}
	}
	for i := range len(body) {
		if _, err := TextAt([]byte(body[:i]), "/list/1/x"); err == nil {
			t.Errorf("%s was taken for JSON", body[:i])
		}
	}
}
