//go:build ignore

package main

import "fmt"

type Line struct {
	Limit *int `json:",omitempty"`
}

func (t Line) limit() string {
	if t.Limit == nil {
		return "none"
	}
	return fmt.Sprint(*t.Limit)
}
