"""Run by neutron-db-manage."""
