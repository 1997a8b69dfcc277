"""Tests with real Nova, libvirt and QEMU."""
