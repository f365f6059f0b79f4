package api

import (
	"context"
	"slices"
	"strings"
)

// KeyPrefixes are the keys that begin with any of some texts. With none, they are all keys.
type KeyPrefixes []string

// Cover reports whether a key is among them.
func (ps KeyPrefixes) Cover(key string) bool {
	return len(ps) == 0 || slices.ContainsFunc(ps, func(p string) bool { return strings.HasPrefix(key, p) })
}

// Under lists, in order, how those of the keys begin that also have a prefix. It is empty if there can be none.
func (ps KeyPrefixes) Under(prefix string) []string {
	if ps.Cover(prefix) {
		return []string{prefix}
	}
	return slices.DeleteFunc(slices.Sorted(slices.Values(ps)), func(p string) bool { return !strings.HasPrefix(p, prefix) })
}

type visibleKey struct{}

// WithVisible returns a context for reads that may see only some keys. The gateway gives every read its token's, and the
// router takes them to the host. Whatever walks over many actors must leave the others out of its answers, cursors and errors.
func WithVisible(ctx context.Context, keys KeyPrefixes) context.Context {
	if len(keys) == 0 {
		return ctx
	}
	return context.WithValue(ctx, visibleKey{}, keys)
}

// Visible is the inverse of [WithVisible].
func Visible(ctx context.Context) KeyPrefixes {
	keys, _ := ctx.Value(visibleKey{}).(KeyPrefixes)
	return keys
}
