package openapi

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

func erasure(t *app.Type) object {
	op := operation(t, "Erase", "Erase the state, collections and timers, and the bodies and replies of all turns", nil, "After", "Cluster", "Timeout")
	op["parameters"] = append(op["parameters"].([]object), object{
		"name": api.HeaderID, "in": "header", "required": true,
		"schema":      object{"type": "string", "minLength": 1, "maxLength": api.MaxIDBytes},
		"description": "The erasure's id. A repeat with the same id does not erase the turns that came since.",
	})
	responses := op["responses"].(object)
	delete(responses, "200")
	responses["204"] = object{"description": "The data is gone from every answer."}
	return op
}
