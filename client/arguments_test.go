package client_test

import (
	"context"
	"io"
	"iter"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/test/standin"
)

func firstError[T any](sequence iter.Seq2[T, error]) error {
	for _, err := range sequence {
		return err
	}
	return nil
}

func onlyError[T any](_ T, err error) error { return err }

// everyRead makes each call that is no send, with a text as one of its arguments.
func everyRead(c *client.Client, text string) map[string]func(context.Context) error {
	return map[string]func(context.Context) error{
		"Read":       func(ctx context.Context) error { return onlyError(c.Read(ctx, text, "k")) },
		"Pending":    func(ctx context.Context) error { return onlyError(c.Pending(ctx, text, "k")) },
		"History":    func(ctx context.Context) error { return firstError(c.History(ctx, text, "k", 1)) },
		"Items":      func(ctx context.Context) error { return firstError(c.Items(ctx, "t", "k", "c", text)) },
		"ListPrefix": func(ctx context.Context) error { return firstError(c.ListPrefix(ctx, "t", text)) },
		"Find":       func(ctx context.Context) error { return firstError(c.Find(ctx, "t", "i", client.Where{Gt: text})) },
		"Count":      func(ctx context.Context) error { return onlyError(c.Count(ctx, "t", "i", client.Where{Prefix: text})) },
		"Webhook":    func(ctx context.Context) error { return onlyError(c.Webhook(ctx, "t", text)) },
	}
}

func TestArgumentThatFitsNoURLIsRefusedAtOnce(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.Play(standin.Script{Request: func(_ int, out http.ResponseWriter, r *http.Request) bool {
			out.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
			return true
		}})
		for name, call := range everyRead(w.c, strings.Repeat("я", 8000)) {
			ctx, cancel := context.WithTimeout(w.Context(), time.Second)
			if err := call(ctx); !api.HasCode(err, api.CodeInvalid) {
				t.Errorf("%s: %.100v", name, err)
			}
			cancel()
		}
	})
}

func TestLongTextIsSoughtInAShortURL(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		text := "x" + strings.Repeat("я", 8000)
		var query url.Values
		w.Play(standin.Script{Request: func(_ int, out http.ResponseWriter, r *http.Request) bool {
			if !r.URL.Query().Has("count") {
				return false
			}
			query = r.URL.Query()
			_, _ = io.WriteString(out, `{"count": 1}`)
			return true
		}})
		if _, err := w.c.Count(w.Context(), "t", "i", client.Where{Eq: text}); err != nil || len(query.Encode()) > 1000 {
			t.Fatalf("a query of %d bytes got %v", len(query.Encode()), err)
		}
		query.Del("count")
		values, err := app.Index{Kind: app.IndexText}.Range(query)
		if _, stored := app.IndexValueOf(reflect.ValueOf(text)); err != nil || !values.IsOne() || !values.Contains(stored) {
			t.Errorf("the query is for %x: %v", values, err)
		}
	})
}

func TestListingKeepsToItsPrefixOnANodeThatIgnoresIt(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.Play(standin.Script{Request: func(_ int, out http.ResponseWriter, _ *http.Request) bool {
			_, _ = io.WriteString(out, `{"actors": [{"key": "other/1", "position": 1}, {"key": "acme/1", "position": 1}]}`)
			return true
		}})
		var keys []string
		for listed := range w.c.ListPrefix(w.Context(), "shipment", "acme/") {
			keys = append(keys, listed.Key)
		}
		if !slices.Equal(keys, []string{"acme/1"}) {
			t.Errorf("it lists %q", keys)
		}
	})
}
