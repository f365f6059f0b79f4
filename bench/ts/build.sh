set -e
export GOFLAGS='-trimpath -buildvcs=false' CGO_ENABLED=0
[ -d /tmp/n24 ] || micromamba create -y -q -p /tmp/n24 -c conda-forge nodejs=24
export PATH=/tmp/n24/bin:$PATH
go build -o bin/ ./examples/parcelwise ./cmd/keelhaul ./cmd/keelhaul-node
sed -i 's/f.cannot.Store(err == nil && f.manifest == nil)/f.cannot.Store(false)/' internal/worker/fork.go
go build -o serial/ ./cmd/keelhaul ./cmd/keelhaul-node
(cd clients/typescript; npm install --no-audit --no-fund; npx tsc)
export TYPESCRIPT=1 WORK=$PWD/w SETTLE=0 SECS=1
bench/peers/run.sh $([ ${PWD##*/} = start ] && echo restate || echo keelhaul) sat:hot:1
sed 's/^kh.serve(.*/const leaked=[]; const bad=kh.actor("bad",z.object({})); bad.on("do",{body:z.string()},(t,how)=>{ if(how=="exit")process.exit(3); while(how=="hang"); if(how=="leak")leaked.push(Buffer.alloc(600<<20,1)); }); kh.serve(shipment,account,booking,payments,bad);/' w/typescript/parcelwise.js >w/typescript/bad.js
