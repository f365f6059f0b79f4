package gateway_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

type shelf struct{}

type stock struct{}

func (stock) Apply(*actor.Turn[shelf]) error { return nil }

func TestOpenAPIHasEveryRouteAndNoOther(t *testing.T) {
	const books actor.Collection[shelf, string, int] = "books"
	full := actor.Index("full", 1, func(shelf) (bool, bool) { return false, true })
	cfg := config(t, new(fake))
	var err error
	if cfg.Types, err = actor.Registry(actor.Define("shelf", actor.On[stock]("stock", actor.KeyFrom("/shelf")), actor.Holds(books), full)); err != nil {
		t.Fatal(err)
	}
	g := gateway.New(cfg)
	document := decode[struct{ Paths map[string]map[string]any }](t, call(g, "GET /openapi.json", "").Body)

	served := g.Routes("shelf", "stock", string(books), "full")
	for path, methods := range document.Paths {
		for method := range methods {
			route := strings.ToUpper(method) + " " + path
			if i := slices.Index(served, route); i >= 0 {
				served = slices.Delete(served, i, i+1)
			} else {
				t.Errorf("/openapi.json has %s, which is not served", route)
			}
		}
	}
	for _, route := range served {
		t.Errorf("/openapi.json lacks %s; describe it in package openapi", route)
	}
}
