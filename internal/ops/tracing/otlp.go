package tracing

import "maps"

// The part of OTLP's JSON encoding that is in use. It is a stable standard, and
// these few types spare every user's program the SDK and gRPC; see journal/76.

type wireSpan struct {
	Trace      string      `json:"traceId"`
	ID         string      `json:"spanId"`
	Parent     string      `json:"parentSpanId,omitempty"`
	Name       string      `json:"name"`
	Kind       Kind        `json:"kind"`
	Start      int64       `json:"startTimeUnixNano,string"`
	End        int64       `json:"endTimeUnixNano,string"`
	Attributes []attribute `json:"attributes,omitempty"`
	Status     status      `json:"status,omitzero"`
}

type attribute struct {
	Key   string   `json:"key"`
	Value anyValue `json:"value"`
}

type anyValue struct {
	Text string `json:"stringValue,omitempty"`
	Int  string `json:"intValue,omitempty"`
}

type status struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

const statusError = 2

func (t *Tracer) envelope(spans []*wireSpan) any {
	type object = map[string]any
	values := map[string]string{"service.name": "keelhaul", "service.instance.id": t.Node, "service.version": t.Version}
	maps.Copy(values, t.Resource)
	var resource []attribute
	for key, value := range values {
		resource = append(resource, attribute{key, anyValue{Text: value}})
	}
	return object{"resourceSpans": []object{{
		"resource":   object{"attributes": resource},
		"scopeSpans": []object{{"scope": object{"name": "keelhaul"}, "spans": spans}},
	}}}
}
