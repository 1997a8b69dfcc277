# A shop in three tiers: anyone may reach the web tier, only it may reach the
# app tier, and only that may reach the database.
#
#   tern up --switches 4
#   tern apply -f examples/three-tier.yaml --wait
#   tern get ports -t shop

tenant: shop
resources:
  - {kind: tenant, name: shop}
  - {kind: router, name: core}

  - {kind: network, name: web}
  - {kind: network, name: app}
  - {kind: network, name: db}

  - {kind: subnet, name: web, network: web, router: core, cidr: 10.0.1.0/24}
  - {kind: subnet, name: app, network: app, router: core, cidr: 10.0.2.0/24}
  - {kind: subnet, name: db, network: db, router: core, cidr: 10.0.3.0/24}

  - kind: security_group
    name: web
    rules:
      - {direction: ingress, protocol: tcp, port_min: 443, port_max: 443}
      - {direction: ingress, protocol: icmp, remote_cidr: 10.0.0.0/8}
      - {direction: egress, remote_group: app}

  - kind: security_group
    name: app
    rules:
      - {direction: ingress, protocol: tcp, port_min: 8080, port_max: 8089, remote_group: web}
      - {direction: egress, remote_group: db}

  - kind: security_group
    name: db
    rules:
      - {direction: ingress, protocol: tcp, port_min: 5432, port_max: 5432, remote_group: app}

  # Tern picks each port's ip, mac and iface_id unless they are given.
  - {kind: port, name: web-1, subnet: web, switch: hv-0, security_groups: [web]}
  - {kind: port, name: web-2, subnet: web, switch: hv-1, security_groups: [web]}
  - {kind: port, name: app-1, subnet: app, switch: hv-1, security_groups: [app]}
  - {kind: port, name: app-2, subnet: app, switch: hv-2, security_groups: [app]}
  - {kind: port, name: db-1, subnet: db, switch: hv-3, security_groups: [db], ip: 10.0.3.10}
