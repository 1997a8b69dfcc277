# A service in three tiers, with a load balancer before the web tier and one before the app tier.
# rolling-replacement.sh applies it, and adds the members.

tenant: store
resources:
  - {kind: tenant, name: store}
  - {kind: router, name: core}

  - {kind: network, name: web}
  - {kind: network, name: app}
  - {kind: network, name: db}

  - {kind: subnet, name: web, network: web, router: core, cidr: 10.0.1.0/24}
  - {kind: subnet, name: app, network: app, router: core, cidr: 10.0.2.0/24}
  - {kind: subnet, name: db, network: db, router: core, cidr: 10.0.3.0/24}

  # A caller's rules see the balancer's port and its groups. A member's rules see the caller.
  - kind: security_group
    name: customers
    rules:
      - {direction: egress, protocol: tcp, port_min: 80, remote_group: web}

  - kind: security_group
    name: web
    rules:
      - {direction: ingress, protocol: tcp, port_min: 8080}
      - {direction: egress, protocol: tcp, port_min: 80, remote_group: app}

  - kind: security_group
    name: app
    rules:
      - {direction: ingress, protocol: tcp, port_min: 8080, remote_group: web}
      - {direction: egress, remote_group: db}

  - kind: security_group
    name: db
    rules:
      - {direction: ingress, protocol: tcp, port_min: 8080, remote_group: app}

  - {kind: port, name: web, subnet: web, ip: 10.0.1.100, security_groups: [web]}
  - {kind: port, name: app, subnet: app, ip: 10.0.2.100, security_groups: [app]}

  - kind: load_balancer
    name: web
    port: web
    listeners: [{protocol: tcp, port: 80, target_port: 8080}]
    health_check: {path: /}

  - kind: load_balancer
    name: app
    port: app
    listeners: [{protocol: tcp, port: 80, target_port: 8080}]
    health_check: {path: /}
