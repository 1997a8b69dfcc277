"""What the writers, readers and followers of a run ask for."""

import time
from urllib.parse import quote

from client import COUNTS, OWNED, Client, url


class Traffic(Client):
    def name(self, rng, kind, tenant, known=0.9):
        names = [kind[0] + ("g" if kind == "security_group" else "") + str(i) for i in range(COUNTS[kind])]
        have = [n for n in names if (kind, tenant, n) in self.seen]
        return rng.choice(have if have and rng.random() < known else names)

    def rule(self, rng, tenant):
        rule = dict(direction=rng.choice(["ingress", "egress"]))
        if rng.random() < 0.8:
            low = rng.randrange(1, 30)
            rule.update(protocol=rng.choice(["tcp", "udp"]), port_min=low, port_max=low + rng.choice([0, 0, 5, 1000]))
        if rng.random() < 0.25:
            rule["remote_group"] = self.name(rng, "security_group", tenant, 0.98)
        elif rng.random() < 0.3:
            rule["remote_cidr"] = "10.%d.0.0/16" % rng.randrange(3)
        return rule

    def fields(self, rng, kind, tenant, name, put, role):
        pick, r = lambda k: self.name(rng, k, tenant, 0.98), rng.random
        was = self.seen.get((kind, tenant, name), {})

        def host(subnet):
            cidr = self.seen.get(("subnet", tenant, subnet), {}).get("cidr", "10.0.0.0/24")
            return cidr.rsplit(".", 1)[0] + ".%d" % rng.randrange(2, 60)

        def route(i):
            return dict(destination="172.16.%d.0/24" % i, nexthop=host(pick("subnet")))

        subnet = pick("subnet") if put and r() < 0.5 or "subnet" not in was else was["subnet"]

        def rules(n):
            return [self.rule(rng, tenant) for _ in range(rng.randrange(n))]

        def listeners():
            ports = rng.sample(range(80, 84), rng.randrange(3))
            return [dict(protocol=rng.choice(["tcp", "udp"]), port=port, target_port=8000 + port) for port in ports]

        def members(n):
            return [pick("port") for _ in range(rng.randrange(n))]

        def some_members():
            return [each for each in was.get("members", []) if r() < 0.3]

        makers = dict(
            network=dict(mtu=lambda: rng.choice([1400, 1450, 9000])),
            router=dict(
                routes=lambda: [route(i) for i in range(rng.randrange(3))],
                external_network=lambda: rng.choice(["x0", "x0", "x0", "x1"]),
            ),
            subnet=dict(
                network=lambda: pick("network"),
                router=lambda: pick("router"),
                dhcp=lambda: r() < 0.7,
                cidr=lambda: (
                    "10.%d.%d.0/%d" % (rng.randrange(2), 2 * rng.randrange(5), rng.choice([23, 24, 24, 24, 26]))
                ),
                dns_servers=lambda: ["9.9.9.%d" % i for i in range(1, rng.randrange(1, 4))],
                host_routes=lambda: [route(i) for i in range(rng.randrange(2))],
                metadata=lambda: r() < 0.7,
                dns_domain=lambda: "d%d.test" % rng.randrange(3),
                service_ip=lambda: "192.0.2.%d" % rng.randrange(250, 253),
            ),
            security_group=dict(rules=lambda: rules(5 if r() < 0.97 else 150)),
            port=dict(
                subnet=lambda: subnet if put else pick("subnet"),
                ip=lambda: host(subnet),
                mac=lambda: "0a:00:00:00:%02x:%02x" % (int(tenant[1:]), rng.randrange(40)),
                security_groups=lambda: sorted({pick("security_group") for _ in range(rng.randrange(3))}),
                filtered=lambda: r() < 0.7,
                enabled=lambda: r() < 0.8,
                hostname=lambda: "host-%d" % rng.randrange(20),
                allowed_address_pairs=lambda: [
                    dict(ip=host(subnet).rsplit(".", 1)[0] + ".%d" % i) for i in rng.sample([61, 62], rng.randrange(3))
                ],
            ),
            floating_ip=dict(external_network=lambda: rng.choice(["x0", "x0", "x0", "x1"]), port=lambda: pick("port")),
            load_balancer=dict(
                port=lambda: "vip" if r() < 0.9 else pick("port"),
                listeners=listeners,
                members=lambda: members(5),
                draining_members=some_members,
                health_check=lambda: dict(protocol="http", port=80, path="/%d" % rng.randrange(2)),
            ),
            tenant=dict(),
        )[kind]
        if self.o.floods and kind == "network":
            makers.update(broadcast=lambda: r() < 0.6)
        elif self.o.floods and kind == "port":
            makers.update(anti_spoofing=lambda: r() < 0.6)
        required = dict(subnet=["network", "cidr"], port=["subnet"], floating_ip=["external_network"]).get(kind, [])
        required += ["port", "members", "listeners"] * (kind == "load_balancer")
        makers.update(
            labels=lambda: {k: rng.choice(["1", "2"] + [None] * (not put)) for k in rng.sample("abc", 2)},
            description=lambda: "d%d" % rng.randrange(3),
        )
        if role == "compute":
            makers = {}
        if role != "tenant" and kind == "port":

            def switch():
                return rng.choice(self.switches[: max(2, len(self.switches) >> int(tenant[1:]) % 3)])

            makers.update(switch=switch, iface_id=lambda: "if-%s-%d" % (tenant, rng.randrange(200)))
            makers.update(instance_id=lambda: "vm-%d" % rng.randrange(200), project_id=lambda: "project-" + tenant)
            if not put and r() < 0.5:
                if was.get("migrating_to"):
                    return dict(switch=was["migrating_to"]) if r() < 0.8 else dict(migrating_to=None)
                return dict(migrating_to=switch()) if r() < 0.6 else dict(switch=switch())
            if role == "operator":
                rates = ["egress_kbps", "ingress_kbps", "egress_kpps"]
                makers.update(locked=lambda: r() < 0.3)
                makers.update(limits=lambda: {k: rng.choice([80, 900] + [None] * (not put)) for k in rng.sample(rates, 2)})
            required = required + ["switch"] * (r() < 0.9)
        if role == "operator" and kind == "tenant":
            makers.update(quota=lambda: dict(ports=rng.choice([12, 500, 5000, 5000]), subnets=rng.choice([3, 10, 10])))
        if kind == "security_group" and not put and r() < 0.7:
            had = was.get("rules") or rules(3)
            return dict(add_rules=rules(3), remove_rules=rng.sample(had, min(len(had), rng.randrange(3))))
        if kind == "load_balancer" and not put and r() < 0.5:
            return dict(add_members=members(3), remove_members=some_members())
        chosen = (
            [k for k in makers if k in required or r() < (0.8 if k in ("router", "external_network", "port") else 0.25)]
            if put
            else rng.sample(list(makers), min(len(makers), rng.randrange(1, 3)))
        )
        return {
            k: None
            if not put
            and r() < 0.1
            and k not in ("subnet", "network", "cidr", "ip", "mac")
            and (kind, k) not in (("floating_ip", "external_network"), ("load_balancer", "port"))
            else makers[k]()
            for k in chosen
        }

    def op(self, rng, tenant, role):
        kind = "port" if role == "compute" else rng.choices(OWNED + ["tenant"], [4, 6, 12, 12, 55, 8, 8, 2])[0]
        verb = (
            "patch"
            if role == "compute"
            else rng.choices(["put", "patch", "delete"], [40, 45, 15 * (kind != "tenant")])[0]
        )
        name = tenant if kind == "tenant" else self.name(rng, kind, tenant, 0.3 if verb == "put" else 0.95)
        op = dict(op=verb, kind=kind, name=name, **({} if kind == "tenant" else dict(tenant=tenant)))
        was = self.seen.get((kind, op.get("tenant"), name))
        if verb == "put" and was and rng.random() < 0.2:  # Write back what was read.
            hidden = (
                ("switch", "ofport", "iface_id", "migrating_to", "migrated_from", "earlier_sources", "gateway_switch")
                + ("instance_id", "project_id")
                if role == "tenant"
                else ()
            )
            op.update({k: v for k, v in was.items() if k not in hidden})
            if rng.random() < 0.5:
                op["description"] = "back"
        elif verb != "delete":
            op.update(self.fields(rng, kind, tenant, name, verb == "put", role))
            if op.get("anti_spoofing") is False and rng.random() < 0.8:
                op.update(filtered=False, allowed_address_pairs=[])
        if role == "tenant" and verb != "delete" and was and was.get("limits") and rng.random() < 0.2:
            op["limits"] = None
        if rng.random() < 0.12:
            op["if_revision"] = was["revision"] if was else 0
        return op

    def found(self, rng, tenant, anew=False):
        t = dict(op="put", tenant=tenant)
        self.change(
            rng,
            [dict(op="delete", kind="tenant", name=tenant, cascade=True)] * anew
            + [
                dict(op="put", kind="tenant", name=tenant),
                dict(t, kind="network", name="n0", **(dict(broadcast=rng.random() < 0.7) if self.o.floods else {})),
                dict(t, kind="security_group", name="sg0"),
                dict(t, kind="router", name="r0", external_network="x0"),
                dict(t, kind="subnet", name="s0", network="n0", router="r0", cidr="10.0.0.0/24"),
                dict(t, kind="port", name="vip", subnet="s0"),
            ],
            plain=True,
        )

    def tenant_token(self, rng, tenant):
        if tenant not in self.tokens:
            status, answer, _ = self.insist(rng, "setup", "POST", "/v1/tenants/%s/tokens" % tenant, seconds=5)
            if status != 200:
                return None
            self.tokens[tenant] = answer["token"]
        return self.tokens.get(tenant)

    def pick_tenant(self, rng):
        return rng.choices(self.tenants, [1 / (i + 1) for i in range(len(self.tenants))])[0]

    def rest(self, rng):
        """Uneven traffic: bursts, calm, and silence."""
        phase = int(time.time() / 3 + self.o.seed) * 2654435761 % 7
        time.sleep(rng.expovariate(1 / self.o.pause) * [0, 0.3, 1, 1, 1, 4, 30][phase])

    def writer(self, rng):
        tenant, role = self.pick_tenant(rng), rng.choices(["operator", "tenant", "compute"], [55, 35, 10])[0]
        token = (
            dict(operator=rng.choice([None, self.alice]), compute=self.nova).get(role)
            if role != "tenant"
            else self.tenant_token(rng, tenant)
        )
        if role == "tenant" and not token:
            return self.found(rng, tenant)
        ops = [
            self.op(rng, tenant if role == "tenant" or rng.random() < 0.93 else self.pick_tenant(rng), role)
            for _ in range(rng.choice([1, 1, 1, 1, 2, 2, 3, 5]))
        ]
        headers, single = {}, len(ops) == 1 and rng.random() < 0.6
        if not single and ops[0]["op"] == "put" and ops[0]["kind"] != "tenant" and rng.random() < 0.2:
            ops.insert(0, {**{k: ops[0][k] for k in ("kind", "tenant", "name")}, "op": "delete"})
            ops[1].pop("if_revision", None)
        if single and rng.random() < 0.3:
            tag = self.etags.get((ops[0]["kind"], ops[0].get("tenant"), ops[0]["name"]), "*")
            headers[rng.choice(["If-Match", "If-Match", "If-None-Match"])] = rng.choice([tag, tag, "*"])
        status, _ = self.change(
            rng,
            ops,
            "tenant:" + tenant if role == "tenant" else role,
            token,
            single,
            headers=headers,
            dry=rng.random() < 0.07,
        )
        if status == 401:
            self.tokens.pop(tenant, None)
        self.rest(rng)

    def prober(self, rng):
        """Small changes that wait until they are installed, on switches that no fault hits."""
        name = "p%d" % rng.randrange(6)
        self.change(
            rng,
            [
                dict(
                    op="put",
                    kind="port",
                    tenant="probe",
                    name=name,
                    subnet="s0",
                    switch=rng.choice(self.safe),
                    mac="0a:01:00:%02x:%02x:%02x" % (rng.randrange(256), rng.randrange(256), int(name[1:])),
                )
            ],
            wait=True,
            plain=True,
        )
        time.sleep(0.1)

    def operator(self, rng):
        """Switches, external networks, whole tenants and large changes."""
        tenant, draw = self.pick_tenant(rng), rng.randrange(14 + 3 * self.o.swaps)
        name = rng.choice(self.movable)

        def place(it):
            return {k: it[k] for k in ("address", "datapath_id")}

        if draw in (2, 3) or draw >= 14:
            with self.switch_lock:
                return self.move_switches(rng, name, draw, place)
        self.change_tenants(rng, tenant, name, draw)
        time.sleep(rng.expovariate(1 / 0.8) * rng.choice([0, 1, 1]))

    def move_switches(self, rng, name, draw, place):
        spec = {k: v for k, v in self.specs[name].items() if k != "revision"}
        if draw >= 14:  # Two names trade their machines.
            other = rng.choice([n for n in self.movable if n != name])
            a, b = place(self.specs[name]), place(self.specs[other])
            if (
                self.change(
                    rng,
                    [dict(b, op="patch", kind="switch", name=name), dict(a, op="patch", kind="switch", name=other)],
                    plain=True,
                )[0]
                == 200
            ):
                self.specs[name].update(b), self.specs[other].update(a)
        elif draw == 2:
            self.change(
                rng, [dict(op="delete", kind="switch", name=name, cascade=True)], single=rng.random() < 0.5, plain=True
            )
            time.sleep(rng.choice([0, 0, 0.5]))
            self.change(rng, [dict(spec, op="put")], plain=True)
        elif draw == 3:
            self.change(
                rng,
                [dict(op="delete", kind="switch", name=name, cascade=rng.random() < 0.5), dict(spec, op="put")],
                plain=True,
            )

    def change_tenants(self, rng, tenant, name, draw):
        if draw >= 7 and not self.o.large:
            return
        if draw >= 7 and self.o.large > 220:
            tenant = rng.choice(self.tenants[-3:])
        if draw == 0:
            self.found(rng, tenant, anew=True)
        elif draw == 1:
            self.change(rng, [dict(op="delete", kind="tenant", name=tenant, cascade=True)], single=True)
            self.found(rng, tenant)
        elif draw == 4:
            self.change(
                rng,
                [
                    dict(
                        op="patch",
                        kind="switch",
                        name=name,
                        tunnel_ip="100.65.%d.%d" % (rng.randrange(200), rng.randrange(1, 200)),
                    )
                ],
            )
        elif draw in (5, 6):
            x = rng.randrange(2)
            self.change(
                rng,
                [dict(op="delete", kind="external_network", name="x%d" % x)] * (rng.random() < 0.2)
                + [
                    dict(
                        op="put",
                        kind="external_network",
                        name="x%d" % x,
                        cidr="198.%d.0.0/22" % (18 + x),
                        mtu=rng.choice([1400, 1500]),
                        switches=sorted(rng.sample(self.switches, 3)),
                        ranges=[dict(cidr="198.%d.%d.0/24" % (18 + x, 8 + i)) for i in range(rng.randrange(3))],
                    )
                ],
            )
            admitted = None if rng.random() < 0.4 else [t for t in self.tenants if t != tenant]
            self.change(rng, [dict(op="patch", kind="external_network", name="x1", tenants=admitted)])
        elif draw in (7, 8, 9):
            count, subnet = (
                rng.randrange(self.o.large // 2, self.o.large),
                dict(op="put", kind="subnet", tenant=tenant, name="big"),
            )
            self.change(
                rng,
                [dict(subnet, network="n0", cidr="10.%d.0.0/19" % rng.randrange(8, 12))]
                + [
                    dict(
                        op="put",
                        kind="port",
                        tenant=tenant,
                        name="b%d" % i,
                        subnet="big",
                        switch=rng.choice(self.switches),
                    )
                    for i in range(count)
                ],
            )
        elif draw in (10, 11):
            self.change(
                rng,
                [
                    dict(
                        op="patch", kind="subnet", tenant=tenant, name="big", cidr="10.%d.0.0/19" % rng.randrange(8, 12)
                    )
                ],
                dry=rng.random() < 0.2,
            )
        else:
            big = [key for key in list(self.seen) if key[:2] == ("port", tenant) and key[2][0] == "b"]
            if big:
                self.change(rng, [dict(op="delete", kind="port", tenant=tenant, name=key[2]) for key in big])

    def repeater(self, rng):
        """Sends old requests again, and other requests under old keys."""
        if self.old:
            when, send, method, path, who, token, headers, number = rng.choice(
                self.old[-rng.choice([20, 2000, 10**6]) :]
            )
            if time.time() - when < 540:
                send(rng.randrange(len(self.api)), 3)
        time.sleep(0.02)

    def token_user(self, rng):
        holder = rng.choice(["/v1/tenants/probe/tokens", "/v1/tokens"])
        path = holder + ("?role=operator&name=bob" if holder == "/v1/tokens" else "")
        headers = {"Idempotency-Key": "k%d" % next(self.ids)}
        status, first, _ = self.insist(rng, "issue", "POST", path, headers=headers)
        if status == 200:
            self.insist(rng, "issue", "POST", path, headers=headers)

            def use(valid):
                return self.insist(rng, "use", "GET", "/v1/tenants/probe", token=first["token"], valid=valid)

            use(True)
            if self.insist(rng, "revoke", "DELETE", holder + "/" + first["id"])[0] in (200, 404):
                use(False)
        time.sleep(0.2)

    # ---- reads

    def reader(self, rng):
        tenant, node, draw = self.pick_tenant(rng), rng.randrange(len(self.api)), rng.random()
        token = self.tokens.get(tenant) if rng.random() < 0.3 else None
        who, kind = "tenant:" + tenant if token else "operator", rng.choice(OWNED + ["port"] * 4)
        if draw < 0.65:
            key = (kind, tenant, self.name(rng, kind, tenant))
            headers = {"If-None-Match": self.etags[key]} if key in self.etags and rng.random() < 0.3 else None
            status, answer, etag = self.call("read", node, "GET", url(*key), None, who, token, headers, 2, key=key)
            if status == 200 and not token:
                self.remember(answer, etag)
            elif status == 404:
                self.seen.pop(key, None)
        elif draw < 0.85:
            ask = dict(limit=rng.choice([3, 30, 30]))
            if rng.random() < 0.4:
                ask["after"] = self.name(rng, kind, tenant)
            if rng.random() < 0.3:
                ask["label"] = rng.choice(["a", "a=1", "b=2,c"])
            if kind == "port" and rng.random() < 0.3:
                ask["subnet"] = self.name(rng, "subnet", tenant)
            self.call(
                "list",
                node,
                "GET",
                url(kind, tenant) + "?" + "&".join("%s=%s" % (k, quote(str(v))) for k, v in ask.items()),
                None,
                who,
                token,
                None,
                2,
                kind=kind,
                tenant=tenant,
                ask=ask,
            )
        elif draw < 0.86:
            name = rng.choice(self.switches)
            self.call("rules-now", node, "GET", "/v1/switches/%s/rules" % name, timeout=2, switch=name)
        elif draw < 0.93:
            self.call(
                "group",
                node,
                "GET",
                "/v1/groups/%d?wait=installed&timeout=10ms"
                % max(self.first, self.newest - rng.choice([0, 3, 30, 300])),
                timeout=2,
            )
        elif draw < 0.94:
            name = rng.choice(self.switches)
            self.call("ports-on", node, "GET", "/v1/switches/%s/ports?label=a" % name, timeout=2, switch=name)
        else:
            self.call("status", node, "GET", "/v1/status", timeout=2)
        self.rest(rng)

    def follow_groups(self, rng, node):
        at = self.first
        while not (self.final_group and at > self.final_group) and not self.done.is_set():
            status, answer, _ = self.raw(node, "GET", "/v1/groups?from=%d&wait=1s" % at, timeout=3)
            if status == 200 and answer["groups"]:
                self.note(what="groups", node=node, start=at, groups=answer["groups"])
                at = answer["groups"][-1]["group"] + 1
            elif status == 410:
                at = int(answer["detail"].split()[-1])
            time.sleep(0.1)

    def follow_events(self, rng, feed, tenant, token, resources):
        cursor, quiet = "from=%d" % self.first, 0
        while quiet < 3 and not self.done.is_set():
            node, late = rng.randrange(len(self.api)), self.final_group
            status, answer, _ = self.call(
                "events",
                node,
                "GET",
                "/v1/events?wait=500ms&limit=%d&%s%s"
                % (rng.choice([7, 1000, 1000]), "resources=true&" * resources, cursor),
                None,
                "tenant:" + tenant if tenant else "operator",
                token,
                None,
                3,
                feed=feed,
            )
            if status == 200:
                cursor = "cursor=" + quote(answer["cursor"])
                quiet = quiet + 1 if late and not answer["events"] else 0
            elif status == 401:
                return
            time.sleep(0.02 if status != 410 else 0.2)
        self.note(what="feed-ended", feed=feed, whole=quiet >= 3)
