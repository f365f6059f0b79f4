package invoke

import (
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// CanRewrite reports whether the program has the [app.Place] that a [Rewriter]'s code names.
func (p Program) CanRewrite(c Code) bool { return p.rewriter(c) != nil }

// rewriter returns what gives an old value of a place the present form, or nil. Only a state has a version.
func (p Program) rewriter(c Code) func(app.State) (app.State, error) {
	var rewrite func([]byte) ([]byte, error)
	role, name, _ := strings.Cut(c.Part, "/")
	switch typ, service := p.Types[c.Name], p.Services[c.Name]; {
	case role == "request" && service != nil:
		rewrite = service.RewriteRequest
	case typ == nil:
	case role == "state":
		return typ.RewriteState
	case role == "collection" && typ.Collections[name] != nil && typ.RewriteItem != nil:
		rewrite = func(data []byte) ([]byte, error) { return typ.RewriteItem(name, data) }
	case role == "message" && typ.Handlers[name] != nil:
		rewrite = typ.Handlers[name].RewriteBody
	case role == "result" && typ.Handlers[name] != nil:
		rewrite = typ.Handlers[name].RewriteResult
	}
	if rewrite == nil {
		return nil
	}
	return func(old app.State) (fresh app.State, err error) {
		fresh.Data, err = rewrite(old.Data)
		return fresh, err
	}
}
