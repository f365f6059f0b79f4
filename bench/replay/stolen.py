import sys,json; sys.path.insert(0,'bench/machines'); sys.dont_write_bytecode=True
from table import *
T=1799571500
ms=[Machine(Path(f'{sys.argv[1]}/node{i}')) for i in range(36)]
out=[]
for t in range(T-330,T+640):
  row=[]
  for m in ms:
    S=m.samples
    a=next(S[x] for x in range(t,t-30,-1) if x in S); b=next((S[x] for x in range(t+1,t+30) if x in S),None)
    if b is None: row.append(row[-1] if row else [0,0,0,0,0]); continue
    d=lambda *ks:sum(b[k]-a[k] for k in ks)/(b['time']-a['time'])
    ran=d('node_user','node_system'); busy=d('user','nice','system','irq','softirq'); st=d('steal')
    row.append([round(ran,2),round(st*min(ran/max(busy,.01),1),2),round(st/8,2),max(b.get(f'admission_overloaded{{cause="{c}"}}',0) for c in 'compaction memory processors'.split()),max(b.get(f'admission_overloaded{{cause="{c}"}}',0) for c in 'compaction disks memory processors'.split())])
  out.append(row)
json.dump(out,open(sys.argv[2],'w'))
for t in (20,35,40,45,160,175): print(t,[(i,*out[t+330][i]) for i in (0,1,3,8,10,13,16,22,6,28,14,17,19)])
