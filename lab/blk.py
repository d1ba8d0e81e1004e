import sys,re,collections as C
R=re.compile(r'\s*(.*?)\s+\[(\d+)\]\s+([\d.]+):\s+block:block_(\w+): \S+ (\w+) (?:\d+ )?(?:\(\) )?(\d+) \+ (\d+)')
out={};kind={};lat=C.defaultdict(list);st=C.defaultdict(list);ins={};cpus=C.Counter()
lost=0;last=t0=fq=None;busy=0;prev=0;lastc=0;bs=0;pend=[];wal=[]
for l in sys.stdin:
    m=R.match(l)
    if not m: continue
    comm,cpu,t,ev,rw,sec,n=m.groups();t=float(t)*1e3;n=int(n)
    if t0 is None: t0=prev=lastc=t
    if out and t-min(out.values())[0]>30: out={k:v for k,v in out.items() if t-v[0]<30};lost+=1
    if out: busy+=t-prev;bs+=t-prev
    prev=t;key='F' if rw=='FF' else sec;who=comm.split('/')[0].split(':')[0]+('@31' if cpu=='031' else '')
    if ev=='bio_queue':
        if n: kind[sec]='wal' if comm=='loop' or rw=='WS' and n<100 and 'kworker' not in comm and n!=8 else rw+('>64' if n>128 else '')
        else:
            if fq is None and 'F' not in out: fq=(t,who)
    elif ev=='rq_insert': ins[sec]=t
    elif ev=='rq_issue':
        if key in ins: lat['sched'].append(t-ins.pop(key))
        if key=='F' and fq: lat['kick '+fq[1]].append(t-fq[0]);fq=None
        last=who
        if n or key=='F': out[key]=(t,'flush' if key=='F' else kind.pop(sec,rw))
    elif key in out and (n or key=='F'):
        oldest=min(out.values())[1];b,k=out.pop(key);lat[k].append(t-b);cpus[cpu]+=1
        if t-lastc>.8: st['dev:'+oldest if bs>(t-lastc)/2 else 'idle:'+last].append(t-lastc)
        lastc=t;bs=0
S=(prev-t0)/1e3
print('BLK %.0fs busy %.2f irq'%(S,busy/S/1e3),cpus.most_common(2),'lost',lost)
q=lambda v,p:v[int(p*(len(v)-1))]
print('; '.join('%s %.0f/s %.2f/%.2f/%.2f/%.1f'%(k,len(v)/S,q(v,.5),q(v,.99),q(v,.999),v[-1]) for k,v in sorted((k,sorted(v)) for k,v in lat.items()) if len(v)>S/2))
print('gaps>.8 (n/s, ms/s):','; '.join('%s %.1f %.1f'%(k,len(v)/S,sum(v)/S) for k,v in sorted(st.items(),key=lambda x:-sum(x[1]))[:8]))
