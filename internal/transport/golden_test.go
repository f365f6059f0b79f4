package transport

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/golden"
)

// Nodes of two releases must agree on these bytes.
func TestGoldenFrames(t *testing.T) {
	text := fmt.Appendf(nil, "hello %x\n", hello{version: version, purpose: 1, kind: KindActor, verdict: otherVersion, cluster: 1, from: 2, to: 3, place: ident.PlaceOf(netip.MustParseAddrPort("10.0.0.1:7400"))}.encode())
	for _, f := range []frame{
		{typ: framePost, kind: KindRaft, payload: []byte("post")},
		{typ: frameCall, kind: KindActor, id: 1, payload: []byte("call")},
		{typ: frameCall, kind: KindDirectory, id: 2},
		{typ: frameCall, kind: KindDetour, id: 3},
		{typ: frameAnswer, id: 1, payload: []byte("answer")},
		{typ: frameUnhandled, id: 2},
		{typ: framePing},
		{typ: framePong},
		{typ: frameStream, payload: []byte("stream")},
	} {
		f.cluster = 0x0102030405060708
		text = fmt.Appendf(text, "frame %x\n", f.appendTo(nil))
	}
	path := fmt.Sprintf("testdata/frames-v%d.txt", version)
	golden.Same(t, path, string(text), string(golden.Keep(t, path, func() []byte { return text })))
}
