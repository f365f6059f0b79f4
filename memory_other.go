//go:build !linux

package keelhaul

type hugeRegion struct{}

func newHugeRegion(int64) hugeRegion { return hugeRegion{} }

func (*hugeRegion) rest(collect func()) { collect() }
