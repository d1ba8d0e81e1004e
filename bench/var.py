import json,sys,datetime,re,statistics as st
for r in json.load(open(sys.argv[1]))['runs']:
    rep=r.get('report',{})
    if 'series' not in rep: continue
    t0=round(datetime.datetime.fromisoformat(re.sub(r'(\.\d{6})\d*',r'\1',rep['started']).replace('Z','+00:00')).timestamp())
    N=int(sys.argv[2]); print(r['case'], 'steal',r.get('stolen_cores'))
    for v in range(N):
        s=[x for i,x in enumerate(rep['series']) if (t0+i)%N==v]
        print(v,len(s),'p50',round(st.median(x['p50_ms'] for x in s),3),'p99 median',round(st.median(x['p99_ms'] for x in s),3),'lowest',round(min(x['p99_ms'] for x in s),3))
