package frozen

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// Some tests hold a client's JSON to the same cases as a stored value.
var DecodeResponse, EncodeRequest = clientjson.DecodeResponse, clientjson.EncodeRequest

func DecodeRequest(data []byte, into any) error {
	err := clientjson.DecodeRequest(data, into)
	if unknown, ok := errors.AsType[*clientjson.UnknownField](err); ok {
		return &UnknownField{Name: unknown.Name, In: unknown.In, Others: unknown.Others}
	}
	return err
}
