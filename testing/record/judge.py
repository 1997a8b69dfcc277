"""Holds the record of a run against the model, and against the switches' logs."""

import bisect
import functools
import json
import re
from collections import Counter, defaultdict

from client import digest
from disks import judge_disks
from heirs import judge_heirs
from model import ANY, OWNED, UNKNOWN, Refused, address, apply, body, differences, home, key_of, sources, violations
from own_changes import judge_own_changes
from past import judge_past
from rollout import judge_rollout
from upgrade import judge_upgrade


def tries_a_new_tier(change: dict) -> bool:
    """In a quiet rollout Tern saves a patch of one switch that has no field, and alters nothing."""
    shapes = [{**op, "name": ""} for op in change["ops"]]
    return (
        shapes == [{"op": "patch", "kind": "switch", "name": ""}]
        and change["caller"] == "operator:(tern)"
        and change.get("unchanged") is True
    )


class Judge:
    def __init__(self, lines, logs):
        self.by, self.logs = defaultdict(list), logs
        for line in lines:
            self.by[line["what"]].append(line)
        self.checked, self.found = Counter(), defaultdict(list)

    def check(self, kind, right, *detail):
        self.checked[kind] += 1
        if not right:
            self.found[kind].append(detail)
        return right

    def run(self):
        self.order()
        self.replay()
        for step in (self.answers, self.reads, self.feeds, self.members, self.switches):
            step()
        judge_disks(self)
        judge_heirs(self)
        judge_upgrade(self)
        judge_own_changes(self)
        judge_rollout(self)
        judge_past(self)
        return self

    def order(self):
        self.groups = {}
        for line in self.by["groups"]:
            for i, group in enumerate(line["groups"]):
                self.check(
                    "members give the same groups",
                    self.groups.setdefault(group["group"], group) == group and group["group"] == line["start"] + i,
                    group["group"],
                )
        if sorted(self.groups) != list(range(1, self.by["settled"][0]["status"]["committed"] + 1)):
            raise EOFError("the committed order has holes")
        self.changes, self.last_of = [None], {0: 0}  # A change's place in this list is its revision.
        for group in sorted(self.groups):
            self.changes += [
                dict(change, group=group, index=i) for i, change in enumerate(self.groups[group]["changes"])
            ]
            self.last_of[group] = len(self.changes) - 1
        self.requests = {r["id"]: dict(r, sends=[]) for r in self.by["request"]}
        for send in sorted(self.by["change"], key=lambda s: s["t0"]):
            self.requests[send["id"]]["sends"].append(send)
        acked, first_sent = [], []
        for revision, change in enumerate(self.changes[1:], 1):
            mark = (
                re.fullmatch(r"k(\d+)", change.get("idempotency_key", ""))
                or "idempotency_key" not in change
                and re.fullmatch(r"keyless-(\d+)", change["ops"][0].get("description") or "")
            )
            if re.fullmatch(r"r\d+", change.get("idempotency_key", "")):
                change["revert"] = True  # Tern works its operations out.
                continue
            if not mark:
                self.check(
                    "each change is somebody's",
                    revision == 1
                    or {"migrated_from", "down_switches", "found_down"} & set(change["ops"][0])
                    or tries_a_new_tier(change),
                    change,
                )
                continue
            request = change["request"] = self.requests[int(mark[1])]
            self.check("applied once", "revision" not in request, request["id"])
            self.check(
                "saved as sent",
                [(o["op"], key_of(o)) for o in request["ops"]] == [(o["op"], key_of(o)) for o in change["ops"]],
                request["id"],
            )
            self.check("the caller is the sender", change["caller"].startswith(request["who"]), request["id"])
            request["revision"] = revision
            acked += [(s["t1"], revision) for s in request["sends"] if s["status"] == 200]
            first_sent += [(s["t0"], revision) for s in request["sends"][:1]]
        for line in self.by["read"]:
            if line["status"] == 200:
                acked.append((line["t1"], line["answer"]["revision"]))
        acked.sort(), first_sent.sort()
        self.acked_at, self.acked, self.sent_at, self.sent = (
            [t for t, _ in acked],
            [0],
            [t for t, _ in first_sent],
            [len(self.changes)],
        )
        for _, revision in acked:
            self.acked.append(max(self.acked[-1], revision))
        for _, revision in reversed(first_sent):
            self.sent.append(min(self.sent[-1], revision))
        self.sent.reverse()

    def window(self, t0, t1):
        """The revisions that a call between these times may see."""
        return self.acked[bisect.bisect_left(self.acked_at, t0)], self.sent[bisect.bisect_right(self.sent_at, t1)] - 1

    def shown(self):
        for kind in ("change", "read", "list", "final", "ports-on", "events"):
            for line in self.by[kind]:
                answer = line["answer"]
                if line["status"] == 200 and "dry_run" not in answer:
                    items = (
                        [answer]
                        if kind == "read"
                        else [op["resource"] for e in answer["events"] for op in e["ops"] if "resource" in op]
                        if kind == "events"
                        else answer.get("resources") or answer.get("items") or []
                    )
                    yield from ((it, line["who"].startswith("tenant"), line) for it in items)

    def replay(self):
        seen, self.told, self.gateways = defaultdict(dict), {}, {}
        for it, tenant, line in self.shown():
            known = seen[key_of(it), it["revision"]]
            if it["kind"] in ("router", "floating_ip") and not tenant:
                gateway = it.get("gateway_switch")
                self.check(
                    "gateway_switch changes only with the revision",
                    self.gateways.setdefault((key_of(it), it["revision"]), gateway) == gateway,
                    key_of(it),
                    it["revision"],
                )
            for k, v in it.items():
                known.setdefault(k, v)
        for line in self.by["events"]:
            if line["status"] == 200 and line["feed"] == "all":
                for event in line["answer"]["events"]:
                    if "revision" in event:
                        self.told[event["revision"]] = {key_of(op) for op in event["ops"]}
        self.states, self.versions, self.deleted = [{}], {}, defaultdict(list)
        for revision, change in enumerate(self.changes[1:], 1):
            state, request = self.states[-1], change.get("request")
            ops = request["ops"] if request else change["ops"]
            by_tenant = bool(request) and change["caller"].startswith("tenant")
            try:
                if request:
                    self.precondition(state, request)
                new, reached, fresh = apply(
                    state, ops, revision, self.deleted, by_tenant, lambda key: seen.get((key, revision), {})
                )
                self.check("an accepted change met its conditions", True)
            except Refused as refusal:
                self.check("an accepted change met its conditions", False, revision, refusal.args, ops[:3])
                new, reached, fresh = state, [], set()
            change["altered"] = set()
            rehomed = self.rehomed(state, new, fresh, revision)
            for key in rehomed.keys() - set(reached):
                new[home(key)] = {**new[home(key)], key: dict(new[home(key)][key], revision=revision)}
                reached.append(key)
            for key in reached:
                was, it = state.get(home(key), {}).get(key), new[home(key)].get(key)
                if by_tenant and was and it and key[0] == "port" and key not in fresh:
                    same = all((was.get(k) or None) == (it.get(k) or None) for k in ("limits", "locked"))
                    self.check("a tenant alters no port's limits or lock", same, revision, was, it)
                if was and not it:
                    self.deleted[key[0], home(key)].append(revision)
                if was and it and key not in fresh:
                    same = not differences(dict(it, revision=was["revision"]), was)
                    blind = ANY in it.values() or ANY in was.values()
                    said = key in self.told.get(revision, ())
                    if same and key in rehomed:
                        if rehomed[key] is not None:
                            self.check(
                                "a revision that nobody wrote has another gateway_switch", rehomed[key], revision, key
                            )
                    elif not blind:
                        self.check(
                            "a write that changes nothing keeps the revision"
                            if same
                            else "an altered resource has its event",
                            said != same,
                            revision,
                            key,
                            ops[:3],
                        )
                    if not said:
                        new[home(key)][key] = was
                        continue
                change["altered"].add(key)
                if it:
                    self.versions[key, revision] = it
            wrong = list(violations(new, state, reached))
            self.check("the state keeps every constraint", not wrong, revision, wrong[:2])
            if request and request["who"].startswith("tenant"):
                self.check("locks hold", not self.locked(state, ops, new), revision)
            self.check("unchanged is said truly", bool(change.get("unchanged")) == (not change["altered"]), revision)
            self.states.append(new)
        for it, tenant, line in self.shown():
            model = self.versions.get((key_of(it), it["revision"]))
            wrong = differences(model, body(it), tenant) if model else "no such version"
            self.check(
                "a resource is shown as the model has it",
                not wrong,
                key_of(it),
                it["revision"],
                wrong,
                line["what"],
                line["node"],
            )

    def rehomed(self, state, new, fresh, revision):
        """The routers and floating IPs with an event, whose network's gateways the change alters. Only these may get a revision for that.

        Each comes with whether its gateway_switch is another, or None if no operator was shown both versions."""

        def gateways(where, name):
            it = where.get(None, {}).get(("external_network", None, name), {})
            return [
                (s, where[None]["switch", None, s]["datapath_id"], s in it["down_switches"])
                for s in it.get("switches", ())
            ]

        found = {}
        for key in self.told.get(revision, ()):
            was, it = state.get(home(key), {}).get(key), new.get(home(key), {}).get(key)
            name = was and it and key not in fresh and key[0] in OWNED and it.get("external_network")
            if name and (
                gateways(state, name) != gateways(new, name)
                or fresh & {("external_network", None, name), *(("switch", None, s[0]) for s in gateways(new, name))}
            ):
                pair = [self.gateways.get((key, r), ANY) for r in (was["revision"], revision)]
                found[key] = None if ANY in pair else pair[0] != pair[1]
        return found

    def locked(self, state, ops, new):
        for op in ops:
            key = key_of(op)
            was, now = state.get(key[1], {}).get(key, {}), new.get(key[1], {}).get(key)
            if was.get("locked") and (
                op["op"] == "delete" or not now.get("locked") or now["enabled"] and not was["enabled"]
            ):
                return True

    def precondition(self, state, request):
        key = key_of(request["ops"][0])
        it = state.get(home(key), {}).get(key)
        for header, wanted in (("If-Match", True), ("If-None-Match", False)):
            tag = request["headers"].get(header)
            if (
                tag
                and (it or request["ops"][0]["op"] == "put")
                and wanted != bool(it and (tag == "*" or int(tag.split("-")[1]) == it["revision"]))
            ):
                raise Refused(412, key)

    def trials(self, request, low, high):
        """What the model makes of a request in each state that it may have met."""
        homes = {None, *(home(key_of(op)) for op in request["ops"])}

        def repeats(revision):
            return revision > low and all(self.states[revision].get(h) is self.states[revision - 1].get(h) for h in homes)

        # Other tenants seldom matter, so the states in which only they differ come last.
        for revision in sorted(range(low, high + 1), key=repeats):
            state = self.states[revision]
            try:
                self.precondition(state, request)
                by_tenant = request["who"].startswith("tenant")
                new, reached, _ = apply(state, request["ops"], revision + 1, self.deleted, by_tenant)
                yield state, new, reached, list(violations(new, state, reached))
            except Refused as refusal:
                yield state, None, None, [refusal.args]

    def answers(self):
        self.claims, faults = [], self.by["fault"]
        for request in self.requests.values():
            sends, revision = request["sends"], request.get("revision")
            final = [s for s in sends if s["status"] in (200, 400, 403, 404, 409, 412, 413)]
            for send in sends:
                self.check(
                    "each status is documented",
                    send["status"] in (-1, 0, 200, 400, 401, 403, 404, 409, 412, 413, 429, 503, 504),
                    send,
                )
                if send["status"] in (429, 503):
                    self.check("a refusal says when to retry", (send.get("retry_after") or "").isdigit(), send)
            if revision:
                self.check(
                    "an error applies nothing",
                    any(s["status"] in (200, *UNKNOWN) for s in sends),
                    request["id"],
                    [s["status"] for s in sends],
                )

            def plain(s):
                return (
                    s["status"],
                    {
                        k: [body(it) for it in v] if k == "resources" else v
                        for k, v in s["answer"].items()
                        if k not in ("installed", "reached", "pending_switches")
                    },
                )

            for send in final[1:]:
                self.check(
                    "a retry gets the first answer",
                    plain(send) == plain(final[0]) and send["etag"] == final[0]["etag"],
                    request["id"],
                    final[0]["answer"],
                    send["answer"],
                )
            for send in final:
                answer = send["answer"]
                if send["status"] == 200 and not request["dry"]:
                    if self.check(
                        "an acknowledged change is saved in its group",
                        revision and self.changes[revision]["group"] == answer["group"],
                        request["id"],
                    ):
                        state = self.states[revision]
                        wanted = {
                            k: state[home(k)][k]["revision"]
                            for k in map(key_of, request["ops"])
                            if k in state.get(home(k), {})
                        }
                        self.check(
                            "the answer has what was written",
                            wanted == {key_of(it): it["revision"] for it in answer["resources"]},
                            request["id"],
                        )
                        self.check(
                            "commit order follows real time",
                            self.window(sends[0]["t0"], 0)[0] < revision,
                            request["id"],
                        )
                        self.claims.append(
                            (
                                revision,
                                answer["installed"],
                                answer.get("pending_switches"),
                                send["t0"],
                                send["t1"],
                                "answer",
                            )
                        )
                        if "wait=" in send["path"] and not answer["installed"]:
                            self.check(
                                "a wait that ran out names a switch", answer.get("pending_switches"), request["id"]
                            )
                        if "wait=reachable" in send["path"]:
                            self.reached(answer, send, faults, request["id"])
                elif send["status"] != 200:
                    self.check("an error applies nothing", not revision, request["id"], answer)
            if final and (request["dry"] or final[0]["status"] != 200) and len(request["ops"]) < 20:
                send = min(final, key=lambda s: s["t1"])
                trials, answer = self.trials(request, *self.window(sends[0]["t0"], send["t1"])), send["answer"]
                if send["status"] == 200:
                    self.check(
                        "a dry run is right for some moment",
                        any(
                            not wrong and self.foretells(answer, state, new, reached, request)
                            for state, new, reached, wrong in trials
                        ),
                        request["id"],
                        request["ops"],
                        answer,
                    )
                elif send["status"] != 403 and not re.search(
                    "has no router with|ofport|external_ip|floating_ip.*ip: |no free|needs a switch|allowed_address_pairs",
                    answer["detail"],
                ):

                    def blind(new, reached):
                        return (
                            send["status"] in (400, 409, 412)
                            and any(
                                ANY in (it["ip"], it["mac"], it["iface_id"])
                                for k, it in new.get(home(reached[0]), {}).items()
                                if k[0] == "port" and k not in reached
                            )
                            or send["status"] == 412
                            and "since it was read" in answer["detail"]
                            and any(ANY in (new[home(k)].get(k) or {}).values() for k in reached)
                        )

                    self.check(
                        "a refusal is right for some moment",
                        any(wrong or blind(new, reached) for state, new, reached, wrong in trials),
                        request["id"],
                        request["ops"],
                        answer["detail"],
                    )
            if request["ops"][0].get("tenant") == "probe" and revision:
                good = [s for s in sends if s["status"] == 200 and s["answer"]["installed"]]
                start, end = sends[0]["t0"], min(s["t1"] for s in good or final or sends[-1:])
                during = [f for f in faults if f["t0"] < end and f["t1"] + 1 > start]
                if all(f["within"] for f in during):
                    self.slowest = max(getattr(self, "slowest", 0), end - start)
                    self.check(
                        "installed within 10 s",
                        good and end - start <= 10,
                        request["id"],
                        round(end - start, 1),
                        [f["words"] for f in during],
                        [(s["node"], s["status"]) for s in sends][:8],
                    )
        for line in (
            line
            for kind in ("change", "read", "list", "events", "past", "revert")
            for line in self.by[kind]
            if line["who"].startswith("tenant") and line["answer"]
        ):
            seen = set(re.findall(r"hv-\d+|alice|nova|\bif-t\d+|\bt\d+\b|\bprobe\b", json.dumps(line["answer"]))) - {
                line["who"][7:]
            }
            self.check(
                "a tenant sees no switch and no other tenant", not seen, line["who"], line["path"], line["answer"]
            )
        tokens = defaultdict(set)
        for line in self.by["issue"]:
            if line["status"] == 200:
                tokens[line["headers"]["Idempotency-Key"]].add(line["answer"]["token"])
        for key, secrets in tokens.items():
            self.check("one key, one token", len(secrets) == 1, key)
        for line in self.by["use"]:
            if line["status"] in (200, 401):
                self.check("a token works until it is revoked", line["valid"] == (line["status"] == 200), line)

    def foretells(self, answer, state, new, reached, request):
        shown = {key_of(it): it for it in answer["resources"] + answer.get("also_changed", [])}
        if request["who"] == "compute":  # It sees every port that changes, and nothing else.
            reached = [key for key in reached if key[0] == "port"]
        for key in reached:
            it, was = new[home(key)].get(key), state.get(home(key), {}).get(key)
            if it and (
                differences(dict(it, revision=ANY), body(shown[key]), request["who"].startswith("tenant"))
                if key in shown
                else differences(dict(it, revision=ANY), was or {})
            ):
                return False
        return set(shown) <= set(reached)

    def reads(self):
        for line in self.by["read"]:
            key, (low, high) = tuple(line["key"]), self.window(line["t0"], line["t1"])
            if line["status"] in (200, 304, 404):
                got = 0 if line["status"] == 404 else int(line["etag"].split("-")[1])
                self.check(
                    "a read is fresh",
                    any(
                        self.states[r].get(key[1], {}).get(key, {}).get("revision", 0) == got
                        for r in range(low, high + 1)
                    )
                    and (line["status"] != 200 or got == line["answer"]["revision"]),
                    key,
                    got,
                    low,
                    high,
                    line["node"],
                )

        def labelled(it, text):
            return all(
                it.get("labels", {}).get(t.partition("=")[0]) in ([t.partition("=")[2]] if "=" in t else ["1", "2"])
                for t in text.split(",")
                if t
            )

        for line in self.by["list"] + self.by["ports-on"]:
            if line["status"] == 200:
                answer, (low, high) = line["answer"], self.window(line["t0"], line["t1"])
                at = self.last_of[int(answer["cursor"].split(".")[2].split("-")[0]) - 1]
                self.check("a list is fresh", low <= at <= high, line["path"], low, at, high)
                if line["what"] == "list":
                    ask = line["ask"]
                    wanted = sorted(
                        (k[2], it["revision"])
                        for k, it in self.states[at].get(line["tenant"], {}).items()
                        if k[0] == line["kind"]
                        and k[2] > ask.get("after", "")
                        and labelled(it, ask.get("label", ""))
                        and it.get("subnet") == ask.get("subnet", it.get("subnet"))
                    )
                    right = wanted[: ask["limit"]] == [(it["name"], it["revision"]) for it in answer["items"]] and (
                        "next" in answer
                    ) == (len(wanted) > ask["limit"])
                else:
                    right = sorted(
                        (k[2], k[1])
                        for part in self.states[at].values()
                        for k, it in part.items()
                        if it.get("switch") == line["switch"] and labelled(it, "a")
                    ) == [(it["name"], it["tenant"]) for it in answer["items"]]
                self.check("a list is the state at its cursor", right, line["path"], at)

    def feeds(self):
        whole = {line["feed"] for line in self.by["feed-ended"] if line["whole"]}
        if "all" not in whole:
            raise EOFError("the feed of events was not followed to its end")
        for feed in {line["feed"] for line in self.by["events"]}:

            def mine(key):
                return feed in ("all", "copy") or home(key) == feed

            first, second, mirror, through = Counter(), Counter(), {}, 0
            for line in (line for line in self.by["events"] if line["feed"] == feed):
                self.check(
                    "a cursor works at any controller",
                    line["status"] != 410 or line["t0"] < 0 or self.skipped(line),
                    feed,
                    line["answer"],
                )
                for event in line["answer"]["events"] if line["status"] == 200 else ():
                    keys = frozenset(map(key_of, event["ops"]))
                    if not keys and "time" not in event:  # It stands for changes that have left the history.
                        self.claims += [
                            (r, True, None, 0, line["t1"], "empty event")
                            for r in range(self.last_of[through] + 1, self.last_of[event["group"]] + 1)
                        ]
                        through = max(through, event["group"])
                    if (
                        not self.check("an event names a resource", keys or "time" not in event, feed, event)
                        or not keys
                    ):
                        continue
                    places = [
                        r
                        for r in range(self.last_of[event["group"] - 1] + 1, self.last_of[event["group"]] + 1)
                        if event.get("revision", r) == r and {k for k in self.changes[r]["altered"] if mine(k)} == keys
                    ]
                    if self.check(
                        "an event is that of a change",
                        places,
                        feed,
                        event["group"],
                        event.get("revision"),
                        sorted(keys, key=str)[:4],
                    ):
                        (second if event["installed"] else first)[event["group"], keys] += 1
                        if event["installed"] and len(places) == 1:
                            self.claims.append((places[0], True, None, 0, line["t1"], "event"))
                    for op in event["ops"]:
                        mirror[key_of(op)] = op.get("resource")
            if feed in whole:
                due = Counter(
                    (c["group"], frozenset(filter(mine, c["altered"])))
                    for c in self.changes[2:]
                    if any(map(mine, c["altered"]))
                )
                for mark, count in due.items():
                    self.check(
                        "each change is told as installed",
                        second[mark] >= count or mark[0] <= through and first[mark] + second[mark] >= count,
                        feed,
                        mark[0],
                        first[mark],
                        second[mark],
                    )
                    self.check(
                        "each change is told once",
                        first[mark] <= count and second[mark] <= count,
                        feed,
                        mark[0],
                        first[mark],
                        second[mark],
                    )
            if feed == "copy" and feed in whole:
                final = {
                    key_of(it): it
                    for line in self.by["final"]
                    if line["status"] == 200
                    for it in line["answer"]["items"]
                }
                for key in {*final, *mirror} - {key for key, it in final.items() if it["revision"] == 1}:
                    a, b = mirror.get(key) or {}, final.get(key) or {}
                    self.check("a copy is in step", not differences(a, b), key, differences(a, b))
                    self.check(
                        "a copy has the right gateway_switch", a.get("gateway_switch") == b.get("gateway_switch"), key
                    )

    def skipped(self, line):
        """A 410 is allowed if another controller goes on from that cursor."""
        cursor = line["path"].split("&")[-1]
        return any(
            o["status"] == 200 and o["feed"] == line["feed"] and o["path"].endswith(cursor) and o["t0"] > line["t0"]
            for o in self.by["events"]
        )

    def members(self):
        wanted = {k: it["revision"] for part in self.states[-1].values() for k, it in part.items()}
        trails = {}
        for node in {line["node"] for line in self.by["final"]}:
            got = {
                key_of(it): it["revision"]
                for line in self.by["final"]
                if line["node"] == node and line["status"] == 200
                for it in line["answer"]["items"]
            }
            self.check(
                "each member ends in the model's state",
                got == wanted,
                node,
                list(set(got.items()) ^ set(wanted.items()))[:4],
            )
            pages = [line["answer"] for line in self.by["audit"] if line["node"] == node and line["status"] == 200]
            items, gaps = (
                [it for page in pages for it in page["items"]],
                [gap for page in pages for gap in page["gaps"]],
            )
            places = [(it["group"], it["index"]) for it in items]
            self.check("a trail is in order", places == sorted(set(places)), node)
            trail, millis = dict(zip(places, items)), lambda text: text if "." in text else text[:-1] + ".000Z"
            for change in self.changes[2:]:
                it = trail.get((change["group"], change["index"]))
                if it:
                    self.check(
                        "a trail's entry is right",
                        {key_of(op) for op in it["ops"] + it["also"]} == change["altered"]
                        and (it["time"], it["caller"]) == (change["time"], change["caller"])
                        and trails.setdefault((it["group"], it["index"]), it) == it,
                        node,
                        change["group"],
                    )
                elif change["altered"]:
                    self.check(
                        "what a trail lacks is in a gap",
                        any(millis(g["from"]) <= millis(change["time"]) <= millis(g["until"]) for g in gaps),
                        node,
                        change["group"],
                        change["time"],
                        gaps[:4],
                    )
        for a in self.by["backup"]:
            self.check(
                "members have the same bytes",
                any(a["digest"] == b["digest"] for b in self.by["backup"] if b["node"] != a["node"])
                or not any(a["index"] == b["index"] for b in self.by["backup"] if b["node"] != a["node"]),
                a,
            )
        self.check(
            "every migration's tail ends",
            not any("migrated_from" in it for part in self.states[-1].values() for it in part.values()),
        )
        status = self.by["settled"][0]["status"]
        self.check(
            "all is installed in the end",
            status["installed"] == status["committed"] and self.by["end"][0]["ready"],
            status,
        )

    def facts(self, state, tenant, switch):
        """The addresses, places and filters that a switch must have of a tenant, and whether it may have them as a gateway only."""
        system, part = state.get(None, {}), state.get(tenant, {})
        mark = (id(system), id(part))
        if mark not in self.worked_out:
            ports = [it for k, it in part.items() if k[0] == "port" and "switch" in it]
            span = {name for it in ports for name in (it["switch"], it.get("migrating_to"), *sources(it))}
            gateways = {
                s
                for k, it in part.items()
                if "external_network" in it
                for s in system["external_network", None, it["external_network"]]["switches"]
            }
            self.worked_out[mark] = ([it for it in ports if it["enabled"]], span, gateways, {}, system, part)
        ports, span, gateways, by_switch, *_ = self.worked_out[mark]
        if switch not in by_switch:
            found = set()
            for it in ports if ("switch", None, switch) in system and (switch in span or switch in gateways) else ():
                found.add(("address", it["mac"], it["ip"]))
                if it["switch"] != switch and it.get("migrating_to") != switch:
                    found.add(("remote", it["mac"], system["switch", None, it["switch"]]["tunnel_ip"]))
                else:
                    found.add(("local", it["mac"], it["ip"]))
            by_switch[switch] = frozenset(found)
        return by_switch[switch], switch not in span

    @staticmethod
    @functools.cache
    def fact(rule):
        if m := re.match(r"table=35,priority=16,reg0=\w+,reg8=(\w+) actions=set_field:0x(\w+)->metadata", rule):
            mac = ":".join(re.findall("..", m[2].zfill(16)[4:]))
            return ("address", mac, address(int(m[1], 16))) if mac[:2] in ("06", "0a") else None
        if m := re.match(
            r"table=20,priority=1,reg0=\w+,eth_dst=(0[6a]:\S+) actions=.*?set_field:([\d.]+)->tun_dst", rule
        ):
            return "remote", m[1], m[2]
        if m := re.match(r"table=1,priority=3,reg8=(\w+),reg12=\w+,reg13=\w+,eth_src=(0[6a]:\S+) ", rule):
            return "local", m[2], address(int(m[1], 16))

    def reached(self, answer, send, faults, number):
        """That the switches which it does not name have the change is judged with every other answer."""
        self.check("installed implies reached", answer["reached"] or not answer["installed"], number)
        if answer["reached"] and isinstance(answer.get("pending_switches"), list):
            # Only a controller that is itself cut off or slowed down may miss a switch that no fault hits.
            during = [f["words"] for f in faults if f["t0"] < send["t1"] and f["t1"] + 8 > send["t0"]]
            safe = sorted(k[2] for k in self.states[1][None] if k[0] == "switch")[-3:]
            self.check(
                "reached leaves out only switches that are away",
                not set(safe) & set(answer["pending_switches"])
                or any(words[0] not in ("kill", "pause", "wipe", "resize") for words in during),
                number,
                answer["pending_switches"],
                during,
            )

    def named(self, state, log):
        """The name under which the machine of a log is registered, if any."""
        datapath = self.states[1][None]["switch", None, log]["datapath_id"]
        return next((k[2] for k, it in state.get(None, {}).items() if it.get("datapath_id") == datapath), None)

    def compare(self, have, state, switch):
        lacks, allowed, blind = [], set(), set()
        for tenant in state:
            facts, optional = self.facts(state, tenant, switch) if tenant and switch else ((), True)
            sure = {f for f in facts if ANY not in f}
            blind |= {f[1] for f in facts if ANY in f}
            allowed |= sure
            lacks += list(sure - have) if not optional or sure & have else []
        moving = (
            {it["mac"] for part in state.values() for it in part.values() if it.get("migrating_to", 0) == switch}
            if have - allowed
            else ()
        )
        return lacks, [f for f in have - allowed if f[1] not in blind and ANY not in blind and f[1] not in moving]

    def affects(self, revision):
        """The machines whose rules the change surely alters."""
        change = self.changes[revision]
        if "affects" not in change:
            before, after = (self.states[self.last_of[change["group"] - i]] for i in (1, 0))
            tenants = {home(k) for k in change["altered"]}
            tenants = set(after) - {None} if None in tenants and revision > 1 else tenants - {None}

            def mine(state, tenant, log):
                name = self.named(state, log)
                facts, optional = self.facts(state, tenant, name) if name else (frozenset(), False)
                return None if optional and facts or any(ANY in f for f in facts) else facts

            def differ(a, b, t, x):
                return None not in (pair := (mine(a, t, x), mine(b, t, x))) and pair[0] != pair[1]

            change["affects"] = [
                x
                for x in self.logs
                if any(
                    differ(before, after, t, x) and differ(self.states[revision - 1], self.states[revision], t, x)
                    for t in tenants
                )
            ]
        return change["affects"]

    def switches(self):
        self.worked_out, arrivals = {}, {}
        rules = {line["switch"]: line["answer"]["rules"] for line in self.by["rules"] if line["status"] == 200}
        two_releases = self.by["rollout"] or self.by["upgraded"]
        digests = {
            (line["switch"], line["answer"]["group"]): line["answer"]["digest"]
            for line in self.by["rules-now"]
            if line["status"] == 200 and not two_releases
        }
        for switch, log in self.logs.items():
            table, version, highest, arrivals[switch], held = {}, 0, 0, ([], []), Counter()
            for entry in log:
                if entry.get("boot"):
                    table, version, held = {}, 0, Counter()
                    continue
                where, to = (switch, entry["from"], entry["to"], entry["time_us"]), entry["to"]
                self.check(
                    "a switch only goes forward",
                    entry["from"] == version and (to >= highest or not to),
                    *where,
                    highest,
                )
                for match, rule in [(m, None) for m in entry["del"]] + [
                    (r.partition(" actions=")[0], r) for r in entry["add"]
                ]:
                    if match in table:
                        held[self.fact(table.pop(match))] -= 1
                    if rule:
                        table[match] = rule
                        held[self.fact(rule)] += 1
                version, highest, held = to, max(to, highest), +held
                arrivals[switch][0].append(highest), arrivals[switch][1].append(entry["time_us"] / 1e6)
                if self.check("a bundle is of a saved group", to in self.last_of, *where):
                    state = self.states[self.last_of[to]]
                    name = self.named(state, switch)
                    self.check("never flushed", len(table) > 100 or not name and to, *where)
                    if (name, to) in digests:
                        self.check("a whole table is the API's at its group", digests[name, to] == digest(table.values()), *where)
                    lacks, extra = self.compare(set(held) - {None}, state, name)
                    self.check(
                        "a table is that of its group",
                        not lacks and not extra,
                        *where,
                        "lacks",
                        lacks[:3],
                        "extra",
                        extra[:3],
                    )
            name = self.named(self.states[-1], switch)
            self.check(
                "a switch ends with the API's rules",
                sorted(table.values()) == sorted(rules.get(name, ["?"] if name else [])),
                switch,
            )
        for line in self.by["rules-now"]:
            if line["status"] == 200:
                at, low = self.last_of[line["answer"]["group"]], self.window(line["t0"], 0)[0]
                wrong = [
                    self.compare(set(map(self.fact, line["answer"]["rules"])) - {None}, self.states[r], line["switch"])
                    for r in (at, low)
                ]
                self.check(
                    "a switch's rules are fresh and right",
                    wrong[0] == ([], []) and (at >= low or wrong[1] == ([], [])),
                    line["switch"],
                    at,
                    low,
                    str(wrong)[:300],
                )
        for line in self.by["group"]:
            if line["status"] == 200:
                group, answer = line["answer"]["group"], line["answer"]
                self.claims += [
                    (r, answer["installed"], answer.get("pending_switches"), 0, line["t1"], "group")
                    for r in range(self.last_of[group - 1] + 1, self.last_of[group] + 1)
                ]

        def arrived(log, group):
            groups, times = arrivals[log]
            return times[at] if (at := bisect.bisect_left(groups, group)) < len(times) else float("inf")

        for revision, installed, pending, t0, t1, how in self.claims:
            group = self.changes[revision]["group"]
            for switch in self.affects(revision):
                late = arrived(switch, group) - t1
                if installed:
                    self.check(
                        "installed means installed", late <= 0, how, "group", group, switch, "early by", late, t1
                    )
                elif isinstance(pending, list):
                    names = late > 0 and {
                        self.named(state, switch) for state in self.states[revision - 1 : self.window(0, t1)[1] + 1]
                    }
                    self.check(
                        "pending_switches omits none",
                        late <= 0 or names & set(pending),
                        how,
                        "group",
                        group,
                        switch,
                        names,
                        pending,
                        late,
                        t1,
                    )
        everywhere = [0]  # When every change through a revision had arrived.
        for revision in range(1, len(self.changes)):
            everywhere.append(
                max([everywhere[-1]] + [arrived(x, self.changes[revision]["group"]) for x in self.affects(revision)])
            )
        for line in self.by["status"]:
            if line["status"] == 200 and "installed" in line["answer"]:
                group = line["answer"]["installed"]
                self.check(
                    "the status's installed is true",
                    everywhere[self.last_of[group]] <= line["t1"],
                    group,
                    line["node"],
                    everywhere[self.last_of[group]] - line["t1"],
                    line["t1"],
                )
