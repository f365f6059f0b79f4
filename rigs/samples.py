import gzip,json,pickle,os,sys
t0=1799571500
if not os.path.exists('samples.pk'):
  M={}
  for n in range(36):
    cur={};M[n]={}
    try:
      for l in gzip.open(f'full2/node{n}/samples.gz','rt'):
        d=json.loads(l);cur.update(d)
        t=int(cur['time'])-t0
        if -5<=t<200: M[n][t]=dict(cur)
    except EOFError: pass
  pickle.dump(M,open('samples.pk','wb'))
M=pickle.load(open('samples.pk','rb'))
def v(n,t,p):
  while t not in M[n] and t>-5: t-=1
  return sum(x for k,x in M[n][t].items() if k.startswith(p))
def r(n,t,p): return v(n,t+1,p)-v(n,t,p)
