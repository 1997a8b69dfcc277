#!/usr/bin/env python3
"""CPU per bundle of builds of the simulated switch, measured in turn: measure.py PROGRAM...

200 switches a build, each with 750 rules and an idle second connection. A bundle is the version
swap, three deletions and three additions, then a barrier, then the commit.
"""
import socket, statistics, struct, subprocess, sys, tempfile, time

SWITCHES, ROUNDS, BUNDLES, FIRST_PORT = 200, 25, 20, 10000


def message(kind, body=b""):
    return struct.pack("!BBHI", 6, kind, 8 + len(body), 0) + body


def flow(command, table, fields, actions=b"", flags=0):
    match = struct.pack("!HH", 1, 4 + len(fields)) + fields
    body = struct.pack("!16xBB4xHIIIHH", table, command, 1, *[0xFFFFFFFF] * 3, flags, 0)
    apply = struct.pack("!HH4x", 4, 8 + len(actions)) + actions if actions else b""
    return message(34, struct.pack("!I2xH", 1, 3) + message(14, body + match + bytes(-len(match) % 8) + apply))


def version(group):
    return struct.pack("!IQ", 0x80000408, group) + b"".join(struct.pack("!II", 0x10004 | r << 9, 7) for r in range(6))


def rule(command, n):
    fields = struct.pack("!IIIHII", 0x10004, n % 9, 0x80000A02, 0x800, 0x80001804, n)
    actions = b"".join(struct.pack("!HHII4x", 25, 16, 0x10004 | r << 9, n) for r in range(3))
    return flow(command, 5, fields, actions if command == 0 else b"")


def bundle(g):
    swap = [flow(0, 250, b""), flow(0, 250, version(g), flags=2), flow(4, 250, b""), flow(4, 250, version(g)), flow(0, 250, version(g + 1))]
    return b"".join(swap + [rule(4, 3 * g + i) for i in range(3)] + [rule(0, 750 + 3 * g + i) for i in range(3)])


def exchange(links, request, answer_type):
    for link in links:
        link.sendall(request)
    for link in links:
        assert link.recv(99)[1] == answer_type


def dial(port):
    link = socket.create_connection(("127.0.0.1", port))
    exchange([link], message(0), 0)
    return link


def total(processes, file, read):
    return sum(read(open(f"/proc/{each.pid}/{file}").read()) for each in processes)


COMMIT, builds = message(33, struct.pack("!IHH", 1, 4, 3)), []
with tempfile.TemporaryDirectory(dir="/dev/shm") as logs:
    try:
        for index, program in enumerate(sys.argv[1:]):
            ports = range(FIRST_PORT + index * SWITCHES, FIRST_PORT + (index + 1) * SWITCHES)
            builds.append(build := {"program": program, "costs": [], "processes": [subprocess.Popen(
                [program, "--listen", f"127.0.0.1:{p}", "--datapath-id", "1", "--log", f"{logs}/{p}"]) for p in ports]})
            time.sleep(2)
            build["idle"], build["links"] = [dial(p) for p in ports], [dial(p) for p in ports]
            exchange(build["links"], flow(0, 250, version(0)) + b"".join(rule(0, n) for n in range(750)) + COMMIT, 33)
        for turn in range(ROUNDS):
            for build in builds:
                cpu = lambda: total(build["processes"], "schedstat", lambda text: int(text.split()[0]))
                before = cpu()
                for group in range(turn * BUNDLES, (turn + 1) * BUNDLES):
                    exchange(build["links"], bundle(group) + message(20), 21)
                    exchange(build["links"], COMMIT, 33)
                build["costs"].append((cpu() - before) / 1000 / SWITCHES / BUNDLES)
        for build in builds:
            kib = total(build["processes"], "smaps_rollup", lambda text: int(text.split("Pss:")[1].split()[0]))
            costs = build["costs"]
            print(f"{build['program']}: {statistics.median(costs):.1f} us a bundle ({min(costs):.1f} to {max(costs):.1f}), {kib // SWITCHES} KiB a switch")
    finally:
        for build in builds:
            for each in build["processes"]:
                each.kill()
