"""The parts that Neutron loads and calls."""
