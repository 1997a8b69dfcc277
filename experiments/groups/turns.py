#!/usr/bin/env python3
"""Runs `tern bench` with turns.patch, whose variants take turns of a second, and prints times and cores for each.

usage: TURNS=r5,r20,r5+queue,r5+announce,r5+markers,r5+standby,r5+reports,r0+f4 turns.py CHECKOUT [options of tern bench]
rN is a rest of N tenths of a ms, and fN the groups in flight. Each other word takes one saving away.
"""
import bisect, collections, glob, os, re, struct, subprocess, sys, tempfile, time


def threads(folder):
    found = {}
    for proc in glob.glob("/proc/[0-9]*"):
        try:
            words = open(proc + "/cmdline").read().split("\0")
            if "dev.tern.daemon.Daemon" not in words or not any(folder in word for word in words):
                continue
            for task in glob.glob(proc + "/task/*"):
                stat = open(task + "/stat").read()
                name, rest = stat[stat.index("(") + 1:stat.rindex(")")], stat[stat.rindex(")") + 2:].split()
                sleeps = re.search(r"\nvoluntary_ctxt_switches:\s*(\d+)", open(task + "/status").read())[1]
                name = re.sub(r"^(Z|C[12] ).*", "JVM", re.sub(r"[-#]?\d+|-$", "", name) if name[0] != "C" else name)
                found[task] = (words[words.index("dev.tern.daemon.Daemon") + 1], name,
                               int(open(task + "/schedstat").read().split()[0]) / 1e9, int(rest[11]), int(rest[12]), int(sleeps))
        except OSError:
            pass
    return time.time(), int(open("/proc/stat").read().split()[8]), found


def stages(folder):
    parsed, entry, begun, applied, chassis, changes = {}, {}, {}, {}, [], []
    logical = collections.defaultdict(dict)
    for path in glob.glob(folder + "/[0-9]*"):
        notes = [note for note in struct.iter_unpack(">qqq", open(path, "rb").read()) if note[0]]
        formed = {key: at for stage, key, at in notes if stage == 2}
        if any(stage == 20 for stage, _, _ in notes):
            chassis.append([[(key, at) for stage, key, at in notes if stage == wanted] for wanted in (20, 21)])
        for i, (stage, key, at) in enumerate(notes):
            if stage == 1:
                parsed.setdefault(key, at)
            elif stage == 3:
                applying = formed.get(key), at
            elif stage == 4 and applying[0]:
                entry[key], begun[key], applied[key] = *applying, at
            elif 10 <= stage < 15:
                logical[key][stage] = min(at, logical[key].get(stage, at))
            elif stage == 30:
                changes.append((key, at, *notes[i + 1][1:], notes[i + 2][1]))
    rows = []
    for key, due, group, installed, switches in changes:
        if key in parsed and group in entry and group in logical:
            reached = [max(node[i][min(len(node[i]) - 1, bisect.bisect_left(node[i], (group, 0)))][1] for node in chassis) for i in (0, 1)]
            times = [due, parsed[key], entry[group], begun[group], applied[group], max(logical[group].values()), *reached, installed]
            rows.append((installed - due, switches, [b - a for a, b in zip(times, times[1:])], due))
    return rows


T=os.environ['TURNS'].split(','); R=int(os.environ.get('ROUNDS',5)); W=15
def cpu(tasks):
    s=collections.Counter()
    for t,(role,name,*_) in tasks.items():
        try: s[role[0]+('J' if name=='JVM' else '')]+=int(open(t+'/schedstat').read().split()[0])/1e9
        except OSError: pass
    return s
with tempfile.TemporaryDirectory(dir="/dev/shm") as stamps, tempfile.TemporaryDirectory() as data:
    bench=subprocess.Popen([sys.argv[1]+"/tern","bench","--duration",f"{len(T)*R+3}s","--warm-up",f"{W}s","--dir",data,*sys.argv[2:]],env={**os.environ,"STAMPS":stamps},stderr=subprocess.PIPE,stdout=subprocess.PIPE,text=True)
    use=collections.defaultdict(collections.Counter)
    for line in bench.stderr:
        if line.startswith("Sending"):
            time.sleep(W-1); first=threads(data); time.sleep(1-time.time()%1); last=cpu(first[2])
            for _ in range(len(T)*R):
                t=int(time.time())%len(T); time.sleep(1-time.time()%1); now=cpu(first[2]); use[t].update(now-last); last=now
            end=threads(data)
    print(bench.stdout.read().strip().split('\n')[-1][-130:], 'stolen %.2f'%((end[1]-first[1])/100/(end[0]-first[0])))
    rows=stages(stamps); med=lambda x,q=.5: sorted(x)[int(len(x)*q)]
    for t,name in enumerate(T):
        some=sorted(r for r in rows if r[3]//10**6%len(T)==t and r[3]%10**6>30000); mid=some[len(some)*2//5:len(some)*3//5]
        print(name or '-',"%.2f/%.1f"%(med(some)[0]/1e3,med(some,.99)[0]/1e3),*("%s%.2f"%(k,use[t][k]/R) for k in 'ilc'),'|',*("%d"%(sum(r[2][i] for r in mid)/len(mid)/10) for i in range(8)))
    at=collections.defaultdict(dict)
    for path in glob.glob(stamps+"/[0-9]*"):
        notes=[n for n in struct.iter_unpack(">qqq",open(path,"rb").read()) if n[0]]
        lead=sum(n[0]==40 for n in notes)>100
        for s,k,v in notes:
            if s in(43,44) and lead: s+=100
            at[s][k]=min(v,at[s].get(k,v))
    for chain in ((40,143,144),(40,41,42,43,44,45,46),(4,50,52,10,54)):
        print(*("%d>%d:%d"%(a,b,med([at[b][k]-v for k,v in at[a].items() if k in at[b]] or [0])) for a,b in zip(chain,chain[1:])))
    sums=collections.Counter()
    for task,now in end[2].items(): sums[now[0][0]+'.'+now[1][:10]]+=(now[2]-first[2].get(task,(0,)*6)[2])/(end[0]-first[0])
    print(*("%s %.2f"%x for x in sorted(sums.items()) if x[1]>.02))
