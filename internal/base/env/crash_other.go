//go:build !linux

package env

import "os"

func setAside(*os.File, int64) {}
