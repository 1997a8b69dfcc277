"""Tests that start no other process."""
