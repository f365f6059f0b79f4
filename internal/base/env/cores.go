package env

import "runtime"

// Cores is how many processors the process can keep busy. Go may have been given more threads than that.
func Cores() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }
