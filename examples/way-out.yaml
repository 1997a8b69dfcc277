# A way out for the shop of three-tier.yaml, through hv-3, and an outside address for one of its
# web servers. first-guest.sh applies it.
- {kind: external_network, name: public, cidr: 203.0.113.0/24, switches: [hv-3]}
- {op: patch, kind: router, tenant: shop, name: core, external_network: public}
- {kind: floating_ip, tenant: shop, name: www, external_network: public, ip: 203.0.113.80, port: web-1}
- op: patch
  kind: security_group
  tenant: shop
  name: web
  add_rules: [{direction: egress, protocol: icmp}]
