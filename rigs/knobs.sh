#!/bin/bash
export GOFLAGS='-trimpath -buildvcs=false'
go test -c -o model.test ./client || exit
for k in "$@"; do
env SEEDS=${SEEDS:-3} $k model.test -test.run ZModel | awk -v k="$k" '/^RES/{s=substr($2,1,1); n[s]++; i[s]+=$4; m[s]+=$6; x[s]+=$10; r[s]+=$14; q[s]+=$24; rq[s]+=$18} !/^RES|^PASS/{print} END{printf "%-22s",k; split("A B C D",S); for(j=1;j<=4;j++){s=S[j]; printf "| %s(%.1f) %.1f %4.1f r%-4d q%-3d n%-4d",s,i[s]/n[s],m[s]/n[s],x[s]/n[s],r[s]/n[s],q[s]/n[s],rq[s]/n[s]}; print ""}'
done
