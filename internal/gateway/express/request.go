package express

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// maxFields is the most header fields in a request that is served here.
const maxFields = 24

// parser makes the requests of one connection, each in the memory of the last.
type parser struct {
	request *http.Request
	url     url.URL
	values  [maxFields]string
	body    body
}

type body struct{ bytes.Reader }

func (*body) Close() error { return nil }

// Arrived marks a body that is all in memory, so that reading it takes no time.
func (*body) Arrived() {}

func newParser(ctx context.Context, remote string) *parser {
	r := &http.Request{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{}, RemoteAddr: remote}
	return &parser{request: r.WithContext(ctx)}
}

// parse returns nil unless data is exactly one request, of a form that leaves no
// room for two readings: GET or POST of a path by HTTP/1.1, printable ASCII in
// lines that end with CRLF, no field twice, and no field that changes how the
// connection works. FuzzParse holds the result to be what net/http would have made.
//
// If all that is wrong is that the body has not ended, missing is how much of it is to come, and p.request has the head.
func (p *parser) parse(data []byte) (r *http.Request, missing int) {
	end := bytes.Index(data, []byte("\r\n\r\n"))
	if end < 0 {
		return nil, 0
	}
	line, fields, _ := strings.Cut(string(data[:end+2]), "\r\n")
	if !p.parseLine(line) || !p.parseFields(fields) {
		return nil, 0
	}
	r, content := p.request, data[end+4:]
	if r.ContentLength != int64(len(content)) {
		return nil, max(int(r.ContentLength)-len(content), 0)
	}
	p.body.Reset(content)
	r.Body = &p.body
	return r, 0
}

func (p *parser) parseLine(line string) bool {
	r := p.request
	line, ok := strings.CutSuffix(line, " HTTP/1.1")
	r.Method, r.RequestURI, _ = strings.Cut(line, " ")
	if !ok || r.Method != http.MethodPost && r.Method != http.MethodGet || !strings.HasPrefix(r.RequestURI, "/") || !inTarget.all(r.RequestURI) {
		return false
	}
	if inPlainPath.all(r.RequestURI) {
		p.url = url.URL{Path: r.RequestURI}
		r.URL = &p.url
		return true
	}
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	return err == nil
}

func (p *parser) parseFields(fields string) bool {
	r := p.request
	clear(r.Header)
	r.Host, r.ContentLength = "", 0
	for i := 0; fields != ""; i++ {
		var line string
		line, fields, _ = strings.Cut(fields, "\r\n")
		name, value, ok := strings.Cut(line, ":")
		if !ok || i == maxFields || name == "" || !inName.all(name) || !inValue.all(value) {
			return false
		}
		name, value = http.CanonicalHeaderKey(name), strings.Trim(value, " ")
		switch name {
		case "Host":
			if r.Host != "" || value == "" || !inHost.all(value) {
				return false
			}
			r.Host = value
			continue
		case "Content-Length":
			length, err := strconv.ParseUint(value, 10, 30)
			if err != nil {
				return false
			}
			r.ContentLength = int64(length)
		case "Connection":
			if !strings.EqualFold(value, "keep-alive") {
				return false
			}
		case "Transfer-Encoding", "Trailer", "Expect", "Upgrade", "Pragma":
			return false
		}
		p.values[i] = value
		before := len(r.Header)
		if r.Header[name] = p.values[i : i+1 : i+1]; len(r.Header) == before {
			return false
		}
	}
	return r.Host != ""
}

// alphabet is a set of bytes.
type alphabet [256]bool

const alphanumeric = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"

var (
	inName   = alphabetOf(alphanumeric + "-_")
	inHost   = alphabetOf(alphanumeric + "-_.:[]")
	inTarget = alphabetOf(alphanumeric + "-._~!$&'()*+,;=:@/?%")
	// inPlainPath has what needs no escape, and begins none.
	inPlainPath = alphabetOf(alphanumeric + "-._~:@/")
	inValue     = alphabetOf(alphanumeric + " !\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~")
)

func alphabetOf(letters string) *alphabet {
	a := new(alphabet)
	for i := range len(letters) {
		a[letters[i]] = true
	}
	return a
}

func (a *alphabet) all(s string) bool {
	for i := range len(s) {
		if !a[s[i]] {
			return false
		}
	}
	return true
}
