# A tenant for a stock cloud image: metadata, names and a floating IP. It needs the switch hv-1.
- {kind: external_network, name: public, cidr: 203.0.113.0/24, switches: [hv-1]}
- {kind: tenant, name: shop}
- {kind: router, tenant: shop, name: core, external_network: public}
- {kind: network, tenant: shop, name: net}
- kind: subnet
  tenant: shop
  name: web
  network: net
  router: core
  cidr: 10.0.1.0/24
  metadata: true
  dns_domain: shop.internal
- kind: security_group
  tenant: shop
  name: web
  rules:
    - {direction: egress}
    - {direction: ingress, remote_group: web}
    - {direction: ingress, protocol: tcp, port_min: 22, port_max: 22}
- kind: port
  tenant: shop
  name: vm
  subnet: web
  switch: hv-1
  security_groups: [web]
  hostname: web-1
  instance_id: 0b7e2f6c-5d1a-4c39-9a57-3f8d41e6c2b0
  project_id: shop
- {kind: port, tenant: shop, name: db, subnet: web, ip: 10.0.1.20, switch: hv-1, security_groups: [web], hostname: db}
- {kind: floating_ip, tenant: shop, name: vm, external_network: public, ip: 203.0.113.10, port: vm}
