package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// What comes back from a node's address need not be the node's answer to that request. A proxy may give a
// page of its own, an answer that it has kept, or somebody else's. So a client checks two things: that the
// answer is not marked as another request's, and that it has the form of the document that was asked for.

// HeaderEcho is a text that a client draws for one request, and that a node repeats in its answer.
const HeaderEcho = "Keelhaul-Echo"

// MaxEchoBytes is the longest that a node repeats.
const MaxEchoBytes = 64

// HeaderPath repeats a path that has escapes, from "/v1/" on. A proxy that decodes and tidies paths would
// otherwise lead a request about the key "eu/../box" to the actor "box".
const HeaderPath = "Keelhaul-Path"

// AskFresh gives a request an echo of its own, and asks proxies neither to cache nor to redirect it.
func AskFresh(r *http.Request) {
	if _, rest, _ := strings.Cut(r.URL.EscapedPath(), "/v1/actors/"); strings.Contains(rest, "%") {
		r.Header.Set(HeaderPath, "/v1/actors/"+rest)
	}
	r.Header.Set(HeaderEcho, strconv.FormatUint(rand.Uint64(), 36))
	if r.Method == http.MethodGet {
		r.Header.Set("Cache-Control", "no-cache") // nodes of earlier releases do not say no-store
	} else {
		r.Header.Set(HeaderCodes, string(CodeIDUnverified+", "+CodeNotYet))
	}
}

// Crossed reports whether a response was given to another request than this one. One without an echo
// passes: nodes of earlier releases give none, and a proxy may drop the headers that it does not know.
func Crossed(r *http.Request, resp *http.Response) bool {
	echo := resp.Header.Get(HeaderEcho)
	return echo != "" && echo != r.Header.Get(HeaderEcho)
}

// DecodeAnswer reads the body of a 200 into a pointer to a document. It fails if that lacks a member which
// nodes always give, since any JSON object at all would otherwise pass for the empty document.
func DecodeAnswer(body []byte, document any) error {
	if err := json.Unmarshal(body, document); err != nil {
		return err
	}
	missing := requiredMembers(document)
	dec := jsontext.NewDecoder(bytes.NewBuffer(body), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if first, _ := dec.ReadToken(); first.Kind() != '{' {
		return errors.New("it is not a JSON object")
	}
	for len(missing) > 0 {
		name, err := dec.ReadToken()
		if err != nil || name.Kind() != '"' {
			return fmt.Errorf("it has no %q", missing[0])
		}
		missing = slices.DeleteFunc(missing, func(member string) bool { return member == name.String() })
		if len(missing) > 0 {
			_ = dec.SkipValue() // the syntax has been checked
		}
	}
	return nil
}

// requiredMembers tell a document from all others. Every release must give them.
func requiredMembers(document any) []string {
	switch document.(type) {
	case *State:
		return []string{"position", "state"}
	case *History:
		return []string{"turns"}
	case *IndexCount:
		return []string{"count"}
	case *IndexList:
		return []string{"indexes"}
	case *ActorList, *StateList, *IndexPage:
		return []string{"actors"}
	case *Items:
		return []string{"position", "length", "items"}
	case *Pending:
		return []string{"timers", "outbox"}
	case *Routes, *ChainedRoutes:
		return []string{"urls", "shards"}
	case *Standing, *Cluster:
		return []string{"node", "in_majority"}
	case *Placement:
		return []string{"shard", "replicas"}
	case *Vitals:
		return []string{"cluster", "findings"}
	case *StuckList:
		return []string{"messages"}
	case *Stuck:
		return []string{"actor", "message"}
	case *Recovery:
		return []string{"done", "directory"}
	case *Marked, *Loaded:
		return []string{"end"}
	case *Webhook:
		return []string{"id_from", "key_from"}
	case *Keys:
		return []string{"fingerprint"}
	}
	return nil
}
