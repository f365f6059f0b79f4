package express

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
)

const plain = "POST /v1/actors/a/b%2Fc/d?x=1 HTTP/1.1\r\nHost: h:1\r\nidempotency-key:  k 1 \r\nConnection: keep-alive\r\nContent-Length: 2\r\n\r\n{}"

// Each of these differs from plain in one way.
func oddRequests() []string {
	odd := []string{plain + "x", plain + plain, plain[:len(plain)-1], plain[:40], "\r\n" + plain}
	for _, change := range [][2]string{
		{"POST", "HEAD"}, {"POST /", "POST  /"}, {"POST /", "POST http://g/"}, {"%2F", "%2x"}, {"%2F", "#"}, {"1.1", "1.0"},
		{"Host: h:1\r\n", ""}, {"h:1", "h/1"}, {"Host:", "Host :"}, {"h:1\r\n", "h:1\n"}, {"h:1\r\n", "h:1\r\n "},
		{"k 1", "k\r1"}, {"k 1", "k\x001"}, {"k 1", "é"}, {"keep-alive", "close"},
		{": 2", ": +2"}, {": 2", ": 2, 2"}, {": 2", ": 18446744073709551618"}, {"Content-Length: 2\r\n", ""},
	} {
		odd = append(odd, strings.Replace(plain, change[0], change[1], 1))
	}
	var many string
	for i := range maxFields {
		many += strings.Repeat("x", i+1) + ": 1\r\n"
	}
	for _, field := range []string{"Transfer-Encoding: chunked\r\n", "content-length: 2\r\n", "Host: g\r\n", "Expect: 100-continue\r\n", many} {
		odd = append(odd, strings.Replace(plain, "Connection", field+"Connection", 1))
	}
	return odd
}

func TestOnlyPlainRequestsAreParsed(t *testing.T) {
	p := newParser(t.Context(), "")
	for _, odd := range oddRequests() {
		if r, _ := p.parse([]byte(odd)); r != nil {
			t.Errorf("parsed %q", odd)
		}
		if r, _ := p.parse([]byte(plain)); r == nil {
			t.Fatalf("did not parse the plain request after %q", odd)
		}
	}
}

func TestEveryByteOfAPathIsReadAsNetHTTPReadsIt(t *testing.T) {
	for b := range 256 {
		for _, path := range []string{"/%c", "/a%cb/c", "//%c/..", "/%c41"} {
			compareWithNetHTTP(t, []byte("GET "+fmt.Sprintf(path, b)+" HTTP/1.1\r\nHost: h\r\n\r\n"))
		}
	}
}

// Two parsers that disagree about where a request ends let one be smuggled in another.
func FuzzParse(f *testing.F) {
	for _, seed := range append(oddRequests(), plain, "GET //a:b@c/-._~/.. HTTP/1.1\r\nHost: h\r\n\r\n", "GET / HTTP/1.1\r\nHost: h\r\n\r\n") {
		f.Add([]byte(seed))
	}
	f.Fuzz(compareWithNetHTTP)
}

func compareWithNetHTTP(t *testing.T, data []byte) {
	p := newParser(t.Context(), "")
	p.parse([]byte(plain)) // of which nothing may be left
	ours, _ := p.parse(data)
	if ours == nil {
		return
	}
	in := bufio.NewReader(bytes.NewReader(data))
	theirs, err := http.ReadRequest(in)
	if err != nil {
		t.Fatal(err)
	}
	facts := func(r *http.Request) []any {
		body, err := io.ReadAll(r.Body)
		return []any{r.Method, r.RequestURI, *r.URL, r.Proto, r.Host, r.Header, r.Close, r.ContentLength, r.TransferEncoding, string(body), err}
	}
	if got, want := facts(ours), facts(theirs); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, and net/http %v", got, want)
	}
	if _, err := in.Peek(1); err != io.EOF {
		t.Error("net/http finds more after the request")
	}
}
