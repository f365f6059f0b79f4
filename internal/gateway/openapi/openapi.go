// Package openapi describes a program's HTTP API in OpenAPI 3.1.
//
// What is the same for every program is written by hand, in base.json. Schemas
// are derived from the Go types, and each actor type and open message gets a path
// of its own, so that a generated client has a typed method for each.
package openapi

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"reflect"

	"github.com/google/jsonschema-go/jsonschema"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

//go:embed base.json
var base []byte

type object = map[string]any

type document struct {
	OpenAPI    string            `json:"openapi"`
	Info       object            `json:"info"`
	Servers    []object          `json:"servers"`
	Security   []object          `json:"security"`
	Paths      object            `json:"paths"`
	Components map[string]object `json:"components"`
}

// Describe returns the document for a program, as JSON.
func Describe(types app.Registry) ([]byte, error) {
	var d document
	if err := json.Unmarshal(base, &d); err != nil {
		return nil, fmt.Errorf("reading the OpenAPI base: %w", err)
	}
	for _, v := range []any{api.Ack{}, api.ActorList{}, api.Batch{}, api.CallList{}, api.CallKeys{}, api.EndCall{}, api.ReleaseCalls{}, api.ServiceHold{}, api.HeldService{}, api.FoundTurns{}, api.Redo{}, api.Redone{}, api.Usage{}, api.Cluster{}, api.CutPage{}, api.Error{}, api.FeedPage{}, api.ForgottenList{}, api.MailRelease{}, api.Held{}, api.History{}, api.Hold{}, api.IndexCount{}, api.IndexList{}, api.IndexPage{}, api.Init{}, api.Loaded{}, api.Mark{}, api.Marked{}, api.NodeChange{}, api.Pending{}, api.Placement{}, api.Recover{}, api.Recovery{}, api.Routes{}, api.Standing{}, api.Stuck{}, api.StuckList{}, api.Unpark{}, api.Unparked{}, api.Vitals{}, api.Webhook{}} {
		t := reflect.TypeOf(v)
		d.define(t.Name(), schemaOf(t))
	}
	id := &jsonschema.Schema{Type: "string"}
	d.Components["schemas"]["Batch"].(*jsonschema.Schema).Properties["sends"].Items.Properties["after"] = &jsonschema.Schema{
		AnyOf: []*jsonschema.Schema{id, {Type: "array", Items: new(*id), MaxItems: new(api.MaxAfter)}},
	}
	for _, t := range types {
		d.addActor(t)
	}
	return json.MarshalIndent(d, "", "  ")
}

// addActor names schemas "type.State", "type.Message.name" and so on.
// An application's names have no capitals, so these cannot collide.
func (d *document) addActor(t *app.Type) {
	path := "/v1/actors/" + t.Name + "/{key}"
	state := carrying[api.State]("state", d.define(t.Name+".State", schemaOf(t.State)))
	d.add("get", path, namingHost(operation(t, "Read", "Read the state, with every committed turn in it", state, "Timeout")))
	d.add("delete", path, erasure(t))
	d.add("get", path+"/history", operation(t, "History", "Read the turns, oldest first", ref("History"), "From", "Limit", "LastToken", "Timeout"))
	d.add("get", path+"/placement", operation(t, "Placement", "Find the host and the replicas", ref("Placement")))
	d.add("get", path+"/pending", operation(t, "Pending", "Read the first timers, and the first of the outbox", ref("Pending"), "Timeout"))

	watch := operation(t, "Watch", "Stream the turns as they are committed", nil, "WatchFrom", "LastEventID", "LastToken", "Recoveries", "Timeout")
	watch["responses"].(object)["200"] = object{"$ref": "#/components/responses/Turns"}
	d.add("get", path+"/watch", watch)
	d.add("get", "/v1/actors/"+t.Name, keyless(operation(t, "List", "List the actors that have state", ref("ActorList"), "Cursor", "PageLimit", "Timeout"),
		inQuery("prefix", "Only those whose keys begin with this.", text)))
	states := carrying[api.StateList]("actors", &jsonschema.Schema{Type: "array", Items: carrying[api.FeedActor]("state", ref(t.Name+".State"))})
	d.add("get", "/v1/states/"+t.Name, keyless(operation(t, "States", "List the actors with their states", states, "Cursor", "PageLimit", "Timeout")))
	d.addIndexes(t)
	for name, value := range t.Collections {
		page := carrying[api.Items]("items", &jsonschema.Schema{Type: "array", Items: carrying[api.Item]("value", d.define(t.Name+".Value."+name, schemaOf(value)))})
		d.add("get", path+"/collections/"+name, operation(t, "Items."+name, "Read a page of "+name+", in the order of the keys", page, "Cursor", "PageLimit", "Timeout"))
	}

	for name, h := range t.Handlers {
		message := d.define(t.Name+".Message."+name, schemaOfBody(h)) // a history shows closed messages too
		if !h.Open {
			continue
		}
		if len(h.EarlierForms) > 0 {
			earlier := &jsonschema.Schema{Description: "The earlier forms of the message, which a body may still have."}
			for _, form := range h.EarlierForms {
				earlier.AnyOf = append(earlier.AnyOf, schemaOfMessage(form))
			}
			d.define(t.Name+".Earlier."+name, earlier)
		}
		reply := &jsonschema.Schema{Type: "null"}
		if h.Reply != nil {
			reply = d.define(t.Name+".Reply."+name, schemaOf(h.Reply))
		}
		d.addSends(t, name, message, carrying[api.Ack]("reply", reply))
	}
}

// add keeps a path's other method, for a message that is called "history".
func (d *document) add(method, path string, operation object) {
	item, ok := d.Paths[path].(object)
	if !ok {
		item = object{}
		d.Paths[path] = item
	}
	item[method] = operation
}

func (d *document) define(name string, s *jsonschema.Schema) *jsonschema.Schema {
	d.Components["schemas"][name] = s
	return ref(name)
}

func operation(t *app.Type, name, summary string, response *jsonschema.Schema, parameters ...string) object {
	var refs []object
	for _, p := range append([]string{"Key"}, parameters...) {
		refs = append(refs, object{"$ref": "#/components/parameters/" + p})
	}
	return object{
		"operationId": t.Name + "." + name,
		"tags":        []string{t.Name},
		"summary":     summary,
		"parameters":  refs,
		"responses": object{
			"200":     object{"description": "Done.", "content": content(response)},
			"default": object{"$ref": "#/components/responses/Problem"},
		},
	}
}

// namingHost adds [api.HeaderHost] to an operation's answer.
func namingHost(operation object) object {
	operation["responses"].(object)["200"].(object)["headers"] = object{api.HeaderHost: object{"$ref": "#/components/headers/Host"}}
	return operation
}

// carrying is the schema of an envelope, with the type of its contents filled in.
func carrying[Envelope any](property string, contents *jsonschema.Schema) *jsonschema.Schema {
	s := schemaOf(reflect.TypeFor[Envelope]())
	s.Properties[property] = contents
	return s
}

func ref(name string) *jsonschema.Schema {
	return &jsonschema.Schema{Ref: "#/components/schemas/" + name}
}

func content(s *jsonschema.Schema) object { return object{"application/json": object{"schema": s}} }
