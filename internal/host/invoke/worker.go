package invoke

import (
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// InWorker reports whether some code runs in a worker, where it cannot harm the node.
func (p Program) InWorker(c Code) bool {
	if c.Role == Provider {
		return p.Services[c.Name] != nil && p.Services[c.Name].Remote
	}
	return p.Types[c.Name] != nil && p.Types[c.Name].Remote != nil
}

func failureInWorker(r *app.Raised) *Failure {
	f := &Failure{Text: Brief(r.Text), ForLog: Brief(r.ForLog), Stack: limits.Cut(r.Stack, limits.Crash)}
	if r.Overran {
		f.Kind = Overran
	}
	return f
}
