package router

import (
	"reflect"

	"github.com/keelhaul/keelhaul/internal/gateway/members"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
)

// outlineFor is that of the type in which this host shows a request's values, if the reader has said that it has another.
func (r *Router) outlineFor(request *pb.Request) []byte {
	if request.ReaderOutline == 0 {
		return nil
	} else if t := r.shownType(request); t != nil {
		if own := members.Encode(t); own.Hash != request.ReaderOutline {
			return own.JSON
		}
	}
	return nil
}

func (r *Router) shownType(request *pb.Request) reflect.Type {
	name := request.Type
	if types := request.GetFeed().GetTypes(); len(types) == 1 {
		name = types[0]
	}
	typ := r.Host.Types[name]
	if typ == nil {
		return nil
	} else if items := request.GetItems(); items != nil {
		return typ.Collections[items.Collection]
	}
	return typ.State
}
