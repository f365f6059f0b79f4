// Package try switches between rival designs, for timing them.
package try

import (
	"os"
	"slices"
	"strings"
)

// On reports whether KEELHAUL_TRY names the variant.
func On(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("KEELHAUL_TRY"), ","), name)
}

var (
	Std    = On("std")
	Huge   = On("huge")
	Yield  = On("yield")
	YieldW = On("yieldw")
	Buf    = On("buf")
	Long   = On("long")
	Early  = On("early")
	Pause  = On("pause")
)
