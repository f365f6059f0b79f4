package gateway

import "github.com/keelhaul/keelhaul/internal/base/api"

var noStore = []string{"no-store"}

// markAnswer says that the answer is for this request alone. A cache may keep whatever does not forbid that,
// for a time of its own choosing. The echo lets a client find out one that keeps it all the same.
func (x *exchange) markAnswer() {
	header := x.w.Header()
	header["Cache-Control"] = noStore
	if echo := x.r.Header[api.HeaderEcho]; len(echo) == 1 && len(echo[0]) <= api.MaxEchoBytes {
		header[api.HeaderEcho] = echo
	}
}
