"""What the driver reads of Neutron's database, and its own two tables there."""
