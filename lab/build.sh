set -e
L=$(cd $(dirname $0); pwd)
go mod vendor; python3 $L/patch.py
CGO_ENABLED=0 go build -trimpath -o bin/ ./examples/parcelwise ./cmd/keelhaul
if [ -f internal/disk/sync.go -a -z "$NOCGO" ]; then CGO_ENABLED=1 go build -trimpath -o bin/cgo ./examples/parcelwise; fi
