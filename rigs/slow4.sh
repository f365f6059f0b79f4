#!/bin/bash
# usage: slow4.sh OLD NEW CORE LEAST MOST   Old and new nodes and clients, side by side.
i=20; for n in $1 $2; do for l in $1 $2; do i=$((i+1)); LABEL="nodes $(basename $n) client $(basename $l)" NET=$i $(dirname $0)/slow.sh $n $l 1500 $3 $4 $5 & done; done | sort; wait
