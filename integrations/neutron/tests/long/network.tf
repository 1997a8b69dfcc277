terraform {
  required_providers {
    # The name under which conda-forge packs it.
    openstack = { source = "registry.terraform.io/hashicorp/openstack" }
  }
}

variable "external_network" {}

resource "openstack_networking_network_v2" "shop" {
  name = "shop"
}

resource "openstack_networking_subnet_v2" "shop" {
  cidr            = "192.168.7.0/24"
  dns_nameservers = ["192.0.2.53"]
  network_id      = openstack_networking_network_v2.shop.id
}

resource "openstack_networking_router_v2" "shop" {
  external_network_id = var.external_network
}

resource "openstack_networking_router_interface_v2" "shop" {
  router_id = openstack_networking_router_v2.shop.id
  subnet_id = openstack_networking_subnet_v2.shop.id
}

resource "openstack_networking_secgroup_v2" "pingable" {
  name = "pingable"
}

resource "openstack_networking_secgroup_rule_v2" "from_outside" {
  direction         = "ingress"
  ethertype         = "IPv4"
  protocol          = "icmp"
  remote_ip_prefix  = "203.0.113.0/24"
  security_group_id = openstack_networking_secgroup_v2.pingable.id
}

resource "openstack_networking_port_v2" "till" {
  name               = "till"
  network_id         = openstack_networking_network_v2.shop.id
  security_group_ids = [openstack_networking_secgroup_v2.pingable.id]
  depends_on         = [openstack_networking_router_interface_v2.shop]
  binding {
    host_id = "hv-0"
  }
}

resource "openstack_networking_floatingip_v2" "till" {
  pool    = "public"
  port_id = openstack_networking_port_v2.till.id
}
