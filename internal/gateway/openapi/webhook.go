package openapi

import (
	"fmt"

	"github.com/google/jsonschema-go/jsonschema"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// addSends describes the routes that take an open message.
func (d *document) addSends(t *app.Type, name string, message, ack *jsonschema.Schema) {
	h, parameters := t.Handlers[name], []string{"ID", "After", "Attempt", "Doubt", "Cluster", "History", "SeenHistory", "IfState", "Timeout"}
	summary := "Apply " + name + " exactly once"
	if h.IDFrom != "" {
		parameters, summary = parameters[1:], fmt.Sprintf("%s for the id at %s", summary, h.IDFrom)
	}
	send := func(id, summary string) object {
		o := operation(t, id, summary, ack, parameters...)
		o["requestBody"] = object{"required": true, "content": content(message)}
		return namingHost(o)
	}
	d.add("post", "/v1/actors/"+t.Name+"/{key}/"+name, send("Send."+name, summary))
	if path := api.WebhookPath(t.Name, name); h.KeyFrom != "" {
		d.add("post", path, keyless(send("Webhook."+name, summary+", to the actor whose key is at "+h.KeyFrom)))
		d.add("get", path, keyless(operation(t, "Pointers."+name, "Find where a body has its id and its key", ref("Webhook"), "Timeout")))
	}
}

func schemaOfBody(h *app.Handler) *jsonschema.Schema {
	if declared, ok := h.Declared.(interface{ Describe() *jsonschema.Schema }); ok {
		return declared.Describe()
	} else if h.IgnoresUnknown {
		return schemaOf(h.Message)
	}
	return schemaOfMessage(h.Message)
}
