package api

import (
	"maps"
	"net/url"
	"slices"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// HeaderHosting is a node's word that it hosts some shards, each under a token: "node=n2&12=7&40=9". The answer to
// a batch has those that the node has just taken over, and the answer to a brief status has the others too.
const HeaderHosting = "Keelhaul-Hosting"

// MaxHosting is the most shards in that header, which must fit a proxy's buffer.
const MaxHosting = 128

// Hosting is the value of [HeaderHosting].
type Hosting struct {
	Node   string
	Shards []Hosted
}

func (h Hosting) String() string {
	text := []byte("node=" + url.QueryEscape(h.Node))
	for _, s := range h.Shards[:min(len(h.Shards), MaxHosting)] {
		text = strconv.AppendUint(append(text, '&'), uint64(s.Shard), 10)
		text = strconv.AppendUint(append(text, '='), uint64(s.Token), 10)
	}
	return string(text)
}

// ParseHosting passes over what it cannot read, since the header is only advice.
func ParseHosting(text string) (h Hosting) {
	if text == "" {
		return h
	}
	fields, _ := url.ParseQuery(text)
	h.Node = fields.Get("node")
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		shard, badShard := strconv.ParseUint(name, 10, 32)
		token, badToken := strconv.ParseUint(fields.Get(name), 10, 64)
		if badShard == nil && badToken == nil {
			h.Shards = append(h.Shards, Hosted{ident.Shard(shard), ident.Token(token)})
		}
	}
	return h
}
