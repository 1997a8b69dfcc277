"""Tests on real Neutron, Tern and Open vSwitch that judge no time."""
