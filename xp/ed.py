import re
def sub(f,*pairs):
    s=open(f).read()
    for a,b in zip(pairs[::2],pairs[1::2]):
        assert a in s,(f,a)
        s=s.replace(a,b)
    open(f,'w').write(s)
def cut(f,start,end):
    s=open(f).read(); i=s.index(start); j=s.index(end,i) if end else len(s)
    open(f,'w').write(s[:i]+s[j:]); return s[i:j]
def rx(f,*pairs):
    s=open(f).read()
    for a,b in zip(pairs[::2],pairs[1::2]):
        s=re.sub(a,b,s)
    open(f,'w').write(s)
