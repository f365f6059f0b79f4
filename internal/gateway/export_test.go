package gateway

import "github.com/keelhaul/keelhaul/internal/gateway/console"

// Routes lists what the gateway serves, as "METHOD path", for one actor type that
// has the given message and collection. It leaves out the console's files.
func (g *Gateway) Routes(actorType, message, collection, index string) []string {
	rs, actors := &g.routes, "/v1/actors/"+actorType
	all := []string{
		rs.list.method + " " + actors,
		rs.read.method + " " + actors + "/{key}",
		rs.erase.method + " " + actors + "/{key}",
		rs.send.method + " " + actors + "/{key}/" + message,
		rs.items.method + " " + actors + "/{key}/collections/" + collection,
		rs.states.method + " /v1/states/" + actorType,
		rs.webhooks.send.method + " /v1/webhooks/" + actorType + "/" + message,
		rs.webhooks.describe.method + " /v1/webhooks/" + actorType + "/" + message,
		rs.indexes.list.method + " /v1/indexes/" + actorType,
		rs.indexes.query.method + " /v1/indexes/" + actorType + "/" + index,
	}
	for name, r := range rs.views {
		all = append(all, r.method+" "+actors+"/{key}/"+name)
	}
	files := map[string]bool{}
	for _, f := range console.Files() {
		files[f.Path] = true
	}
	for path, r := range rs.fixed {
		if !files[path] {
			all = append(all, r.method+" "+path)
		}
	}
	return all
}
