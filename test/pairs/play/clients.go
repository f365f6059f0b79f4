package play

import (
	"context"
	"encoding"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
	"github.com/keelhaul/keelhaul/internal/values/gate"
)

// typedReads are the ways in which a Go client gets a state.
type typedReads map[string]func(context.Context, *client.Client) (any, error)

func typedReadsOf[S any]() typedReads {
	return typedReads{
		"Read": func(ctx context.Context, c *client.Client) (any, error) {
			return client.Read(ctx, c, actor.Key[S]("a"))
		},
		"Feed": func(ctx context.Context, c *client.Client) (state any, _ error) {
			for page, err := range client.Feed[S](ctx, c, client.FeedOptions{UntilCaughtUp: true}) {
				if err != nil {
					return nil, err
				}
				state = page.Changes[0].State
			}
			return state, nil
		},
	}
}

// onShow is what the node has: one state as JSON, and its type.
type onShow struct {
	state []byte
	typ   reflect.Type
}

var (
	shown atomic.Pointer[onShow]
	node  = sync.OnceValue(func() *httptest.Server { return httptest.NewServer(http.HandlerFunc(answer)) })
)

func answer(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	s, writers := shown.Load(), api.WritersFor(r.Header)
	outlines := ""
	if own := members.Encode(s.typ); writers != nil && own.Hash != writers.Reader() {
		outlines = fmt.Sprintf(`,"outlines":[%s]`, own.JSON)
	}
	switch path := r.URL.Path; {
	case path == members.Path:
		_ = json.NewEncoder(w).Encode(members.Program{Outlines: map[string]members.Outline{members.State("desk"): members.Of(s.typ)}})
	case path == "/v1/feed":
		fmt.Fprintf(w, `{"cursor":"c","caught_up":true,"turns":[],"actors":[{"type":"desk","key":"a","state":%s}]%s}`, s.state, outlines)
	case strings.HasPrefix(path, "/v1/actors/"):
		fmt.Fprintf(w, `{"position":1,"state":%s%s}`, s.state, outlines)
	default:
		problem, _ := api.Encode(api.Errorf(api.CodeNotFound, "no such route"))
		w.WriteHeader(http.StatusNotFound)
		_, _ = w.Write(problem)
	}
}

// readByClients has one client of each release outlive them all.
func (r *Report) readByClients(p Pair) {
	all := []Release{p.Old, p.New}
	if p.Third != nil {
		all = append(all, p.Third.Release)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	random := rand.New(rand.NewPCG(p.Seed, 4))
	for _, own := range all {
		c, err := client.New(client.Config{URLs: []string{node().URL}, Types: []actor.Definition{own.definition}})
		if err != nil {
			panic(err)
		}
		for i := range 3 * len(all) {
			value := reflect.New(all[i/3].typ).Elem()
			fill(value, random, 0.3*float64(i%3))
			state, err := clientjson.Show(value.Addr().Interface())
			if err != nil {
				continue
			}
			shown.Store(&onShow{state, value.Type()})
			r.judgeAsReply(own, all[i/3], value, p.Appends && i/3 < 2 && (own.typ == p.Old.typ || own.typ == p.New.typ))
			for how, read := range own.typedReads {
				_, err := read(ctx, c)
				switch moved := hasMoved(value, own.typ); {
				case moved != "" && err == nil:
					r.note(SilentLoss, "%s of %s gives a %v with no %s", how, show(value), own.typ, moved)
				case err != nil && own.typ.Implements(reflect.TypeFor[encoding.BinaryMarshaler]()) && strings.Contains(err.Error(), "is unexported"):
					r.Verdicts[Refused]++ // no JSON can fill such a state
				case err != nil:
					r.refuse(value.Type() == own.typ || p.Appends && own.typ != all[len(all)-1].typ && i/3 < 2, "%s of %s as a %v: %v", how, show(value), own.typ, err)
				default:
					r.Verdicts[Read]++
				}
			}
		}
		c.Close()
	}
}

// judgeAsReply has the gate stand between a client and a reply, which comes with no outline.
func (r *Report) judgeAsReply(reader, writer Release, value reflect.Value, appends bool) {
	if reader.asReply == nil || writer.asReply == nil {
		return
	} else if clientjson.DecodeResponse([]byte("null"), reflect.New(reader.typ).Interface()) != nil {
		return // no JSON can fill such a reply, so its client fails by itself
	}
	for _, order := range [][2]gate.Release{{reader.asReply, writer.asReply}, {writer.asReply, reader.asReply}} {
		if err := (gate.Record{Swept: true}).With(order[0]).Judge(order[1]).Err(""); err != nil {
			r.refuse(appends || reader.typ == writer.typ, "the gate, for a reply to clients: %v", err)
		} else if moved := hasMoved(value, reader.typ); moved != "" {
			r.note(SilentLoss, "the gate admits a reply of %s to a %v with no %s", show(value), reader.typ, moved)
		}
	}
}

// hasMoved names a field of a client's type that a value's lacks, if that has a value under a name that the client lacks.
func hasMoved(value reflect.Value, reader reflect.Type) string {
	theirs, mine := fieldsOf(value), fieldsOf(reflect.Zero(reader))
	lacks := func(all fields, f field) bool {
		return !slices.ContainsFunc(all, func(other field) bool { return strings.EqualFold(other.name, f.name) })
	}
	if !slices.ContainsFunc(theirs, func(f field) bool { return lacks(mine, f) && hasPlainValue(f.value) }) {
		return ""
	}
	for _, f := range mine {
		if !f.dropped() && lacks(slices.DeleteFunc(slices.Clone(theirs), field.dropped), f) {
			return f.name
		}
	}
	return ""
}

func hasPlainValue(v reflect.Value) bool {
	return !empty(v) && v.Type().PkgPath() == "" && (v.Kind() == reflect.String || v.Kind() == reflect.Bool || v.CanInt())
}
