"""A small OpenStack on a real Tern, for the tests to use."""
