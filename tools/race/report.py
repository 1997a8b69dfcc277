"""Joins the hosts' results."""
import collections
import json
import math


def spread(seconds, patience=math.inf):
    """In ms. What took longer than the patience is missing, and a rank that falls among those is null."""
    ordered = sorted(seconds)
    ranks = {name: ordered[math.ceil(share * len(ordered)) - 1] for name, share in (("p50", 0.5), ("p99", 0.99), ("max", 1))}
    return {"n": len(ordered), "missing": sum(each >= patience for each in ordered),
            **{name: round(1000 * each, 1) if each < patience else None for name, each in ranks.items()}}


def at_last_switch(switches, clock):
    delays = collections.defaultdict(list)
    for switch in switches:
        for port, delay in switch[clock].items():
            delays[port].append(delay)
    return map(max, delays.values())


def total(hosts, fact, scale, digits):
    sums = collections.Counter()
    for host in hosts:
        sums.update(host[fact])
    return {job: round(scale * value, digits) for job, value in sums.items()}


def show(plan, results):
    laps = {file.stem: json.loads(file.read_text()) for file in results.rglob("*.json")}
    for number, (load, client) in enumerate(zip(plan.loads, laps[plan.client])):
        centrals, switches = ([laps[host][number] for host in hosts] for hosts in (plan.centrals, plan.hypervisors))
        print(json.dumps({
            "system": plan.system, "seed": plan.seed, "rate": load.rate,
            "killed": [host["killed"] for host in centrals if "killed" in host],
            **{clock: spread(at_last_switch(switches, clock), load.patience) for clock in ("named", "reachable")},
            "up": spread(client["up"], load.patience), "saved": spread(client["saved"]), "retries": client["retries"],
            "wrong_ports": len({port for switch in switches for port in switch["wrong"]}),
            "rules_per_switch": sum(switch["rules"] for switch in switches) // len(switches),
            "hypervisor_percent": total(switches, "cores", 100 / len(switches), 2),
            "hypervisor_mib": total(switches, "mib", 1 / len(switches), None),
            "central_cores": total(centrals, "cores", 1, 2), "central_mib": total(centrals, "mib", 1, None),
            "client_cores": round(client["cores"]["race"], 2), "load_average": round(client["load_average"], 1),
            "clock_error_ms": round(1000 * max(switch["clock_error"] for switch in switches), 2)}))
