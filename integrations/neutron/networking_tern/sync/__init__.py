"""Brings Tern into step with Neutron."""
