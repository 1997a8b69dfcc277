"""A cloud with real Nova that begins on OVN."""
