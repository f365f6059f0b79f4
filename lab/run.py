# run.py [label[:ENV=V,...][@program]]...
import os,sys,subprocess,re
for a in sys.argv[1:] or ['x']:
    a,_,prog=a.partition('@'); label,_,envs=a.partition(':')
    log='/tmp/lab%d.log'%os.getpid(); open(log,'w').close()
    env=dict(os.environ,LABLOG=log,**dict(e.split('=',1) for e in envs.split(',') if e))
    r=subprocess.run(['bin/keelhaul','bench','local','--program',prog or 'bin/parcelwise'],env=env,capture_output=True,text=True)
    if r.returncode: print(label,'FAILED',r.stderr[-300:]); continue
    f=dict(re.findall(r'open_(\w+)=(\S+)',r.stdout))
    L=[l.split() for l in open(log)]; os.remove(log); z=[int(l[0]) for l in L if l[1]=='zero'][0]
    eps=[]
    for d,n in sorted((int(l[0]),int(l[2])) for l in L if l[1]=='slow'):
        if eps and d<=eps[-1][1]+20: e=eps[-1]; e[1]=max(e[1],n); e[2]=max(e[2],n-d); e[3]+=1
        else: eps.append([d,n,n-d,1])
    R=[l for l in L if l[1]=='rot' and z<int(l[0])]
    new=[l for l in R if l[6]!='0']; cl=[l for l in new if int(l[5])>int(l[2])//2 or int(l[4])>20]
    print(label,*[f[k] for k in('p50_ms','p99_ms','p999_ms','max_ms','cpu_us')],*([f['events_per_s']] if 'LABSAT' in envs else []),'rot%d new%d'%(len(R),len(new)),
      'C',*['%.1f:%sM,%sms'%((int(l[0])-z)/1e3,l[2],l[4]) for l in cl][:8],
      'S',*['%.1f:%d'%((e[0]-z)/1e3,e[2]) for e in sorted(sorted(eps,key=lambda e:-e[2])[:3])])
