from samples import *
import statistics as st
rows={True:[],False:[]}; bad=[]
for n in range(36):
  for t in range(0,190):
    if t not in M[n] or t+1 not in M[n] or r(n,t,'host_turns_total')<=0 or v(n,t,'host_shards')<8: continue
    c=r(n,t,'admission_wait_seconds_count{class="client')
    if c<=0: continue
    w=1000*r(n,t,'admission_wait_seconds_sum{class="client')/c
    g=r(n,t,'process_resident')/1e6
    rows[g>40].append((r(n,t,'steal')*100/8,r(n,t,'node_system')*100/8,w,g))
    if w>25: bad.append((n,t,int(w),int(g),int(r(n,t,'steal')*100/8)))
for k,x in rows.items():
  print('growing' if k else 'steady',len(x),'mean steal/system/wait/MB',[round(st.mean(c),1) for c in zip(*x)],'wait>25ms: %.1f%%'%(100*sum(a[2]>25 for a in x)/len(x)))
print(bad)
