#!/usr/bin/env python3
# watch.py PORT EVERY bench-args...: runs the benchmark, and prints the first node's figures for each EVERY seconds.
import sys,re,subprocess,urllib.request,glob,json,time,collections,os
port,every=int(sys.argv[1]),int(sys.argv[2])
p=subprocess.Popen(sys.argv[3:]+['-v','--port',str(port)],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)
cpus=sorted(os.sched_getaffinity(0)); time.sleep(1); os.sched_setaffinity(0,{cpus[-1]})
d=sys.argv[sys.argv.index('--dir')+1]
def sample():
    m=collections.defaultdict(float); m['t']=time.time()
    for l in urllib.request.urlopen(f'http://127.0.0.1:{port}/metrics').read().decode().split('\n'):
        if l and l[0]!='#':
            k,v=l.rsplit(' ',1); k=k.replace('velocity_',''); m[k]=float(v)
            if 'written' in k: m['w']+=float(v)
    pid=json.load(open(max(glob.glob(d+'/**/cluster.json',recursive=True,include_hidden=True),key=os.path.getmtime)))['nodes'][0]['pid']
    for t in glob.glob(f'/proc/{pid}/task/*'):
        try: m['T',t]=(open(t+'/comm').read().strip(),*map(int,open(t+'/schedstat').read().split()[:2]))
        except OSError: pass
    s=open(f'/proc/{pid}/stat').read().split(); m['flt']=int(s[9]); m['sys']=int(s[14])
    m['steal']=sum(int(l.split()[8]) for l in open('/proc/stat') if re.match(r'cpu\d',l) and int(l.split()[0][3:]) in cpus)
    return m
names=['stre','pres','batc','other']
def row(a,b):
    dt=b['t']-a['t']; c=collections.Counter(); r=lambda k:(b[k]-a[k])/dt
    for k,v in b.items():
        if k[0]=='T' and k in a: c[v[0][:4] if v[0][:4] in names else 'other']+=(v[1]-a[k][1])/1e7/dt
    return ' '.join('%.0f'%c[n] for n in names)+' %.0f|'%r('sys')+' '.join('%.0f'%x for x in [b['stream_behind_rows']/1e5,b['recompute_lag_seconds'],b['runs'],b['process_resident_memory_bytes']/1e9,b['go_gc_duration_seconds_count']-a['go_gc_duration_seconds_count'],r('flt')/1e3,r('w')/1e6,r('background_bytes_total{direction="written",work="log"}')/1e6,1e6*r('sync_duration_seconds_sum')/max(r('sync_duration_seconds_count'),1),r('cache_misses_total')/1e3,r('steal')])
out=['p99s|'+' '.join(names)+' sys|behind/1e5 recLag runs GB gcs kflt MB/s urgentMB syncus kmiss steal']; ps=[]; last=None; rest=[]
for l in p.stdout:
    g=re.match(r' *(\d+)s +(\d+) ok +(\d+) flagged.*p99 ([\d.]+)',l)
    if not g: rest.append(re.sub(' +',' ',l.strip())); continue
    s=int(g[1]); x=float(g[4]); ps.append(('%.1f' if x<10 else '%.0f')%x+('!' if int(g[3]) else ''))
    try:
        if s==1: last=sample()
        elif s%every==0: now=sample(); out.append(' '.join(ps)+'|'+row(last,now)); last=now; ps=[]
    except Exception as e: out.append(' '.join(ps)+repr(e)[:60]); ps=[]
print('\n'.join(out+[l[:250] for l in rest if l][-int(os.environ.get('LAST',1)):]))
